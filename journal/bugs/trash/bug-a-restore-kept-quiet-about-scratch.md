# `trash restore` exited with 0 for a tree whose scratch directory came back empty

**Found by** an independent test of the trash.

**How it showed.** A show with a directory under `--keep 0` was removed and restored. Half of its files were missing, and the command said nothing.

**Cause.** A delete under no policy leaves no mark, but the directory itself is kept by its parent's.

**Fix.** When such a directory goes into the trash, it is marked as thinned through its last change. Deletes in a directory that stays still leave no mark, since they would all conflict.

**Test.** `TestADirectoryThatKeptNothingIsMarkedAsThinned`. Case: `restore-names-what-no-policy-kept`.

**Cost.** A directory without a policy is named even if all that it had was directories with their own.
