# A trial of a backup made live mounts refuse every call

**Found by** an independent test of [the rule that a mount notices a restore](../store/bug-a-mount-believed-servers-that-had-gone-back.md), which brought the bug in.

**How it showed.** A backup was tried at the address of a metadata server that had been removed. At the next election the live mounts refused every call for good.
The other way round, a trial's mount reached an added server of the original, which logged that it had been put back.

**Cause.** A copy and its original each skip marks that the other reaches. A mount took the verdict of whoever answered at any address that it had ever known.

**Fix.** Before it confronts a server that its description does not list, a mount asks for that server's map. It shows nothing to one of [another site](bug-a-trial-restore-destroyed-the-original.md), whose map it already ignores.

**Test.** `witness`: `TestOnlyAServerOfItsOwnSiteJudgesABystander`. Cases: `trial-at-a-retired-address-spares-live-mounts`, `trial-mount-outlasts-a-restart-of-the-original`.

**Cost.** One more round trip at each connection to a metadata server that was added.
