# One refused write failed an open file for good

**Found by** an independent test of older kernels.

**How it showed.** Before Linux 6.6, a program read a file through an `O_RDWR` descriptor, and had one write refused on a full disk. Its reads and writes gave `ENOSPC` from then on, even with room again.

**Cause.** The kernel had put the write in pages that a map might share, so all that was unpublished was failed, lest a write-back publish the refused bytes.

**Fix.** The write is only refused, the calls before it are published, and its pages are recalled. The rest fails only if one of those pages is written back first, or a write-back may have carried the bytes already.

**Test.** The transcript `write-through-pages-without-room`. Cases, before Linux 6.6: `open-file-is-written-again-after-a-full-disk`, `refused-write-leaks-through-no-map`.

**Cost.** None.
