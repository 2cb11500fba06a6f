# An ended mount removed its successor's placeholder

**Found by** a tester, a model, in the fix that keeps a mount's place.

**How it showed.** A mount was unmounted and started again during an outage. Eight seconds later its place was a local directory, where synced frames were lost.

**Cause.** The old process removed its placeholder by device number, after it had waited to take its leave. The kernel had given that number to the new one's.

**Fix.** A placeholder that the kernel has let go of removes nothing.

**Test.** `ended-mount-spares-its-successors-placeholder`.
