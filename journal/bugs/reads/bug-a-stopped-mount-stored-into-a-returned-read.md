# A stopped mount went on storing a read that had returned

**Found by** a tester, a model, with `failed-read-leaves-its-buffer-alone`. It came with the storing of whole reads (`5492b63a`), and no release had that.

**How it showed.** A task read 256 MiB in one call, and the mount got `SIGTERM` or `umount -f`. The call failed. The mount then put up to 234 MB of the file into that memory, which the task had used again.

**Cause.** The end of the connection makes every call return. The process lives on while it publishes, and the loop that stores a call never looked.

**Fix.** Every store into a caller's memory goes through one function, in steps of 64 KiB, each of which first sees that the connection stands (`whileCallersWait`). A mount that ends itself waits for the steps that are under way, and admits no more.

**Test.** `TestAStoppedMountStoresNoMoreOfARead`, which found about 40 MB without the fix. The case holds for both ways to end.

**What is left.** The kernel gives no warning of `umount -f`, so it can overtake one step. So can a stop, if that step has been stuck for 2 s.

**Siblings.** The stores into a map before a direct read, and those that mend a read of pages, had the same gap and take the same path. The fetch of a whole write already looked.
