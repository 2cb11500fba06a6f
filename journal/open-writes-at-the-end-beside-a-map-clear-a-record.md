# Writes at a file's end beside a map clear another writer's record

**Found by** an independent test of the mount. `252704b` has it too.

**How it shows.** Processes on two nodes take separate slots of 1,500 bytes at a file's end. Each fills its own with `pwrite`, stores over it in a shared map, and syncs. In one run 14 slots of 6,378 ended as zeros
(`writes-at-the-end-beside-a-map-spare-others`). None did on one node, with no stores, or if the file had its full length first.

**Cause.** A trace of the mount's requests showed the same steps in both losses that it caught.

1. A process writes its slot, and then faults on that page. The read brings another node's later slot too, which lies beyond the kernel's size.
2. `raiseSize` should give the kernel the new size first. But `insist` gives up after 2 ms if the last writer is asleep, and that one is: in this very fault. This step is inferred, from an offer that came just after the read's answer.
3. The page is written back as far as the kernel's size. The kernel clears the rest of it then.
4. The size rises, and the page is written back again. Its zeros differ from the image, and are published as stores.

**Tried.** A write-back that ends within a page shows where the kernel has cleared it. So `unspoilt` marked the rest of that page, as [for an allocation](bug-an-allocation-cleared-another-nodes-append.md).
The case then lost 0 records of 104,104, against 28 of 115,090. With stores of zeros among the others it lost 0 of 40,785, against 20 of 45,152.
`synced-write-into-an-append-spares-its-rest` lost 0 of 131, against 11 of 114. It has had no independent test.

**Not tried:** to have `insist` go on if the writer is asleep outside any call. That would close only one of the ways in which `raiseSize` fails.
