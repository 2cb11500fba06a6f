# A restore carried scratch directories outside, and snapshots then lacked them

**Found by** a tester of the operator's tools. It came with `b75fad91`, and no release had it.

**How it showed.** A scratch directory was deleted and made again, and `trash restore` filled the new one and exited with 0. Each subdirectory was then scratch, in a tree that nobody had excluded, so every later snapshot showed it as empty.

**Cause.** `b75fad91` moved the refusal to leave scratch out of `mayReparent`, so that it follows the check for incomplete files. A restore called only `mayReparent`.

**Fix.** A restore gives a scratch directory a name only in another. The command's message now names that cause too.

**Test.** `TestAScratchDirectoryIsRestoredOnlyIntoAnother`, which fails without the fix, and `restore-carries-no-scratch-outside`.

**Siblings.** Only renames and restores call `mayReparent`. The other two callers of `attach` make a new node, or link one that is no directory.
