# A release waited for a mount whose name was taken

**Found by** an independent test of [the fix for such a mount's open files](bug-a-displaced-mount-lost-its-open-files.md), which caused it.

**How it showed.** A second mount took the name of one that had `--on-fence resume`, and was later fenced. Every `paddock release --all` then waited a minute and failed.

**Cause.** The first mount went on reporting, so it was listed as held, though each of its rejoins gets `EBUSY`.

**Fix.** `withHeld` (`lease/held.go`) leaves out a mount that `admit` would refuse. Its open files still count.

**Test.** `internal/lease`: `TestAMountThatCannotHaveItsNameBackIsNotListedAsHeld`. Case: `release-passes-over-a-displaced-mount`.

**Cost.** None. The servers can tell only while they have the first mount's own record, which goes an hour after its fence. After that it is listed again, and a release of it fails, until its successor's record has gone too.
