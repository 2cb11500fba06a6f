# Writes at a file's end beside a map cleared another writer's record

**Found by** an independent test of the mount. `252704b` has it too.

**How it showed.** Processes on two nodes take separate slots of 1,500 bytes at a file's end. Each fills its own with `pwrite`, stores over it in a shared map, and syncs. In one run 14 slots of 6,378 ended as zeros
(`writes-at-the-end-beside-a-map-spare-others`). None did on one node, with no stores, or if the file had its full length first.

**Cause.** A trace of the mount's requests showed the same steps in both losses that it caught.

1. A process writes its slot, and then faults on that page. The read brings another node's later slot too, which lies beyond the kernel's size.
2. `raiseSize` should give the kernel the new size first. But `insist` gives up after 2 ms if the last writer is asleep, and that one is: in this very fault. This step is inferred, from an offer that came just after the read's answer.
3. The page is written back as far as the kernel's size. The kernel clears the rest of it then.
4. The size rises, and the page is written back again. Its zeros differ from the image, and are published as stores.

**Fix.** A write-back that ends within a page shows where the kernel has cleared it, whyever `raiseSize` failed. So `unspoilt` marks the rest of that page, as [for an allocation](../blocks/bug-an-allocation-cleared-another-nodes-append.md).
The case then lost 0 records of 104,104, against 28 of 115,090. With stores of zeros among the others it lost 0 of 40,785, against 20 of 45,152.

**What is left.** By the code, until the page is dropped as stale a map can show those zeros, and a store of zero over them is lost. And if the size rose between the kernel's clearing and its sending of the page, the zeros would be published. Neither has been seen.
That `insist` gave up for a writer that was only in a fault [has been fixed since](bug-a-store-over-an-append-was-lost-after-a-write.md).

**Test.** `TestZerosBeyondAShortWriteBackAreNotPublished` has the marks, and `cases/maps/writes-at-the-end-beside-a-map-spare-others` the kernel's part.

**Cost.** The file's pages are dropped once more after such a write-back. The case's rate changed by less than it varies.
