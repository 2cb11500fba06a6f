# A move that the kernel forbade copied half a file into place

**Found by** a model, from reading, and then by a script.

**How it showed.** A user could write a good version, and could not replace it. `shutil.move` got `EACCES` or `EPERM`, and copied a dead node's half file over it. Under Landlock the error is `EXDEV`, at which `mv` copies too.

**Cause.** The kernel judges those before it sends the rename, so the mount did not know of a refused move, and let the copy begin.

**Fix.** Unlike [between two binds](bug-a-move-between-two-binds-copied-half-a-file.md), the kernel looks the source up first, and a file that may lack bytes is never lent. That look-up is seen to be a rename's, which counts as refused until its request comes.
If the thread then opens the source to read it, or unlinks the new name, the servers are asked whether the file could replace another (`client/intent_copies.go`).
A rename with flags is left out, since its usual error is `EEXIST`, at which nobody copies.

**Test.** `TestAMoveThatOnlyTheKernelRefusedBarsTheCopyOfAnIncompleteFile`. Case: `move-that-the-kernel-forbids-keeps-a-version`.

**Cost.** The rename of a file that is still being written reads its two paths from the caller's memory. It makes no more calls to a server.

**What is left.** A rename through io_uring, or one that an overlay or an NFS client refuses, is not seen. A directory is not covered, and its copy can take only a free name.
