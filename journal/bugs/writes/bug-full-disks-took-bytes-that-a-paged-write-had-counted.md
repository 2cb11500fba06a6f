# Full disks took bytes that a write through the pages had counted

**Found by** a tester, on Linux 6.1.

**How it showed.** A write through `O_RDWR` returned a short count of 4,032 bytes on full disks. Those bytes were not in the file, which was then incomplete.

**Cause.** The kernel sends the first partial page as a request of its own. When the second found no room, the mount dropped the call, but the kernel still returned the first one's count.

**Fix.** A call through the pages that would otherwise have been one request may end before a part that finds no room, as a copy may. Its short count is then true, and the file stays whole.

**Test.** Case: `writes-through-o-rdwr-outlast-full-disks`, which CI runs on Linux 6.1.

**What is left.** A longer call, or one whose pages a map shares, still fails its file when it runs out of room in its middle.
