# A trial of a backup at a retired founder's address stopped live mounts

**Found by** an independent test of [an earlier fix](bug-a-trial-of-a-backup-stopped-live-mounts.md).

**How it showed.** A founder was replaced, and its machine later ran a trial of a backup. Mounts that had run since before the replacement refused every call for good.

**Cause.** A mount believed whoever answered at an address of its own description, so it took the trial for a restore.

**Fix.** Once the cluster has listed such an address, and no longer has a server there, it is held to the same test as an added server's: whoever answers must share another address with the cluster.
A name that the cluster has never listed is believed as before, so a mount still follows a cluster that moves behind its names.

A mount also used to keep its connection to a server that failed the test, and could send a late renewal there, which the trial would answer for its own copy of the epoch. It now hangs up.

**Test.** `route`: `TestASeedIsBelievedWhateverItsSiteUntilItIsRetired`. `witness`: `TestOnlyAServerOfItsOwnSiteJudgesABystander`. Case: `trial-at-a-retired-founder-spares-live-mounts`.

**Cost.** One more round trip at each connection to a retired founder's address. A mount that has not asked for the map since the removal, or that starts with the old address in its description, still trusts it.
