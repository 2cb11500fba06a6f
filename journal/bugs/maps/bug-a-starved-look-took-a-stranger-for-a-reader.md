# A starved look took a stranger for a reader of a map

**Found by** running 16 copies of `idle-reader-fails-no-sync-of-a-map` on three cores, once [its first cause](../writes/bug-a-killed-bystander-gave-up-others-writes.md) was mended.

**How it showed.** 5 copies of 136 got `EIO` for a page that a direct read might have been filling. A trace of two showed that the suspect was a process of another copy, which did not have the file at all.

**Cause.** A search of the machine counts each process whose maps it could not read in time. One that is running and has a direct descriptor may be in a read, and a look at its maps then decides.
That look was given up after 0.1 s, since a process in `mmap` holds their lock while it waits for our write-back. On a starved machine it was the mount's own thread that took so long.

**Fix.** The look is given up only once a thread of that process is seen to wait as it would with the lock, or after 5 s. The process is then asked again whether it may be reading, as one that has gone into `mmap` is not.

**Test.** `TestALookAtMapsIsGivenUpOnlyForAProcessThatMayHoldThem`, and that case.
