# A held mount's open files were freed under it

**Found by** an independent test of the servers, on the change that holds a fenced mount.

**How it showed.** A fenced mount had an input open. Another node replaced it any time later, and reading gave `ESTALE`.

**Cause.** Open files are reported with the renewals of an epoch, and a held mount has none. That gap used to last a second, and now lasted as long as the hold.

**Fix.** A held mount reports its open files with the call that asks for its release, and a census counts them. It waits for such a report for 3 s at most,
so a fenced node cannot hold up reclaiming. A new leader hears of held mounts within a second, and may free their unlinked files before that.

**Test.** `sim`: `TestAHeldMountKeepsTheFilesThatItHasOpen`. Case: `held-mount-keeps-its-open-files`.

**Cost.** Beside a held mount, space comes back up to 3 s later.
