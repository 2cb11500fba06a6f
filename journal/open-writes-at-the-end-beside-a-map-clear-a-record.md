# Writes at a file's end beside a map clear another writer's record

**Found by** an independent test of the mount. `252704b` has it too.

**How it shows.** Processes on two nodes take separate slots of 1,500 bytes at a file's end. Each fills its own with `pwrite`, stores over it in a shared map, and syncs. In one run 14 slots of 6,378 ended as zeros
(`writes-at-the-end-beside-a-map-spare-others`). None did on one node, with no stores, or if the file had its full length first.

**Cause.** Not traced. It is probably [the kernel's clearing of new space](bug-an-allocation-cleared-another-nodes-append.md), here for a plain write beyond the size that it holds. The map's write-back would publish those zeros as stores.

**Tried.** No fix has been tried.
