# A release counted a mount twice

**Found by** an independent test of `paddock release`.

**How it showed.** With no fault, a release soon after an earlier one said that four of two mounts had rejoined.

**Cause.** The leader lists a held mount for 3 s after its last call. If it had rejoined and was fenced again in that time, its old epoch was listed as held once more, beside the new.

**Fix.** The old epoch is no longer listed once the mount has used the next, or if the name's last epoch is itself held (`noteUse` and `withHeld` in `lease/held.go`).

**Test.** `lease`: `TestAMountThatIsFencedSoonAfterItsRejoinIsListedOnce`. Case: `release-counts-each-mount-once`.

**Cost.** None.
