# A seek kept the end from before a truncation

**Found by** an independent test of the mount.

**How it showed.** One `lseek(SEEK_END)` in fifty gave the old end after another node's `ftruncate` had returned.

**Cause.** A seek goes by the kernel's size, and the kernel ignores a reply that another has overtaken. The mount made sure only that the kernel held no *less* than the size.

**Fix.** `statOpen` lowers the kernel's size too, as a lock does.

**Test.** The case `seek-sees-another-nodes-truncation`: 54 of 2,845 seeks were wrong before, and none of 2,361 after.

**Cost.** The first seek after a truncation takes a visit.
