# A shorter lease fenced mounts that had joined before an upgrade

**Found by** reading the cost of an earlier fix.

**How it showed.** In a test, a healthy mount whose epoch had no length on record was fenced after the lease was cut.

**Cause.** `f7c9a75` stores no length, so the keeper judged the mount by the new one.

**Fix.** The first keeper of this release that meets such an epoch stores its own length for it.

**Test.** `lease`: `TestALeaseThatAnEarlierReleaseGrantedOutlastsALaterCut`.

**Cost.** One write for up to a thousand such epochs. Do not shorten the lease in the same restart as the upgrade: nothing then knows the old length.
