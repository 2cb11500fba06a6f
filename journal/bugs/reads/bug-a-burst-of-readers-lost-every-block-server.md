# A burst of readers lost every block server

**Found by** an independent test with a hundred mounts.

**How it showed.** A hundred mounts read cold files from three disks of 8 MiB/s. All three servers were declared lost, and a small save waited for 113 s, or failed.

**Cause.** Every read went to the disk at once, those that had been given up too. One that queued there for 10 s [passed for a hang](../blocks/bug-hung-block-reads-passed-for-well.md).

**Fix.** At most 8 MiB of reads are at the disk. The rest wait in memory, and are dropped when they are given up. With 32 MiB one server was still lost.
At first, reads of cached bytes waited too, for 35 s and more. An independent test found that (`warm-reads-pass-a-burst-of-cold-ones`), and they now pass the queue.
Readers still ask again too soon: the disks read 2,709 MiB for 1,200.

**Test.** `burst-of-readers-loses-no-server`, which is too heavy for CI.

**Cost.** A block server has at most 128 reads at its disk, and 8 of the longest.
