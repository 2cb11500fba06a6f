# A load that had been answered hid its pages from the guard

**Found by** `TestAMountThatIsPausedBeyondItsLeaseLosesItsPagesAndKeepsItsStores`, in 3 runs of about 150 on a busy machine.

**How it showed.** A paused mount kept 128 KiB of a map for good, which is one read-ahead. So it would have shown old bytes after its fence.

**Cause.** The guard passes over the pages of loads that the mount has in hand. The request that was read last has a place of its own, which was cleared only by the next read of the device.
A mount that was stopped between its answer and that read left the load there.

**Fix.** The place is cleared as soon as the request is listed with the others.

**Test.** `TestALoadThatHasBeenAnsweredIsNotShown`.

**Siblings.** A write-back or a write that stayed there only made the guard answer it again, or send one more notice.
