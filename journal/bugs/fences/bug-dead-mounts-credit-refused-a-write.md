# Room that was set aside for dead mounts refused a write

**Found by** an independent test of the servers.

**How it showed.** Seven mounts wrote a byte each and were killed. `df` showed 199 MiB free, and a write got `ENOSPC` after 175.

**Cause.** `df` counts credit as free. Placement did not, and called the lack final.

**Fix.** If credit would make enough servers writable, the writer waits, and every holder is asked to seal. A dead one's credit returns with its fence.

**Test.** Case: `dead-mounts-credit-refuses-no-write`.

**Cost.** On disks that are about to fill, a write may wait for a renewal, or for a dead mount's lease, before it gets `ENOSPC`.
