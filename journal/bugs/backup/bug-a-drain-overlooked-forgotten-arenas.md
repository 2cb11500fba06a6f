# A drain overlooked arenas that had no record

**Found by** reading the code.

**How it showed.** After a salvage, both servers of an arena that it had forgotten were called drained. Their disks were pulled, and the old files that a repack had moved there were lost.

**Cause.** A server was drained once no record listed it. A copy with no record was left for a sweep or for fsck to judge, and counted for nothing meanwhile.

**Fix.** A server that is up is drained, or forgotten, only once it says itself that it holds nothing. And none is, up or lost, until a scan that began after the salvage's repair has ended.

**Test.** `sim`: `TestNoServerIsDrainedBetweenASalvageAndItsRepair`, `TestNoServerIsDrainedWhileItHoldsAnArenaThatHasLostItsRecord`. Case: `drain-after-a-salvage-waits-for-fsck`.

**Cost.** A drain waits for the sweep of any deleted arena that the server still holds. After a salvage or a restore it may wait for `fsck --repair`, and says so.
