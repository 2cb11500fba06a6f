# An allocation clears another node's append in a mapped page

**Found by** an independent test of the mount.

**How it shows.** One node appends to a log. On another, one process stores to a map of the last page, and a second calls `fallocate` for a length that the log already has.
About 60 synced appends of 2,500 turn to zeros (`allocation-beside-a-map-spares-appends`). `FALLOC_FL_KEEP_SIZE` is safe.

**Cause.** Inferred, from [the same effect of a `chmod`](bug-a-chmod-cleared-another-nodes-append.md). The allocation ends beyond the size that the kernel holds, so the kernel takes the rest for new space, and clears it in the page.
The map's write-back then publishes those zeros as stores.

| Tried, before the reply | Runs of zeros |
|---|---|
| A visitor raises the size, as for a `chmod` | As many. The kernel takes no attributes during an allocation. |
| The pages are dropped | 19 to 27. They can be read in again before the kernel clears them. |
| That, and the size is raised by a notice that stores no bytes | 18 to 26 |

None was kept. Not tried: to take zeros in that range for no stores at the next write-back, which would lose a program's own stores of zeros there.
