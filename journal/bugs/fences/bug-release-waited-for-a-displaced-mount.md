# A release waited for a mount whose name was taken

**Found by** an independent test of [the fix for such a mount's open files](bug-a-displaced-mount-lost-its-open-files.md), which caused it.

**How it showed.** A second mount took the name of one that had `--on-fence resume`, and was later fenced. Every `paddock release --all` then waited a minute and failed.

**Cause.** The first mount went on reporting, so it was listed as held, though each of its rejoins gets `EBUSY`.

**Fix.** `withHeld` (`lease/held.go`) leaves out a mount that `admit` would refuse. Its open files still count.
The mount's record goes an hour after its fence, so it also sends the nonce of its joins.

**Test.** `internal/lease`: `TestAMountThatCannotHaveItsNameBackIsNotListedAsHeld`, `TestAMountThatLostItsNameLongAgoIsNotListedAsHeld`. Case: `release-passes-over-a-displaced-mount`.

**Cost.** One new field in `Held`. An older mount does not send it, and is listed again once its own record has gone.
