# A long read left a byte unfilled beside a fork

**Found by** a tester, a model, with `direct-read-is-right-beside-a-fork` on Linux 6.1. It came with the storing of whole reads (`5492b63a`), and no release had that.

**How it showed.** Threads read 2 MiB with `O_DIRECT` while another forked. 174 of 639 reads returned their full count with the byte at 1,040,384 unchanged.

**Cause.** A call's first part ends within a page, which older kernels hold but do not pin. After a fork, the mount's store of the rest gave the caller a copy of that page. The kernel then put the part's last byte in the original.

**Fix.** The mount stores the first part too, before the rest. That costs each long read one more copy of a megabyte.

Two forms stored less. The part's last 4,096 bytes only moved the loss to the page before. Just the pages that it does not fill would, by a tester's reading, lose the whole part in a huge page.

**Test.** `TestAStoppedMountStoresNoMoreOfARead` sees the first part in memory while the rest is being stored. The case provokes a race under emulation, so CI does not run it.

**Siblings.** Later parts are stored whole before the kernel takes their pages. So is a call that is read again.
