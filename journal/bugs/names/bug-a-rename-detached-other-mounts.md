# A rename detached what was mounted beneath a directory

**Found by** independent tests of the mount.

**How it showed.** Another node renamed a directory and renamed it back. A read-only bind mount inside it was gone, and the file behind it was overwritten
(`cases/names/moved-directory-keeps-its-mounts`). A rename on the same node did it too, if anything looked at the old name meanwhile (`cases/names/renamed-directory-keeps-its-mounts`).

**Cause.** The kernel checks a name that it holds by looking it up, under no lock. Another node, `ENOENT` or `ESTALE` makes it detach all that is mounted beneath. Older kernels are believed to do so for any error but `EINTR` and `ENOMEM`; Linux 7.3 was seen not to.

**Fix.** Before such an answer, and during a rename, the mount reads the mount tables in `/proc`. A directory with mounts beneath it [has its names pinned](bug-a-late-reply-kept-a-pinned-name.md) during a rename
on this node. If another node has moved it, the mount has the kernel move it to a hidden place, from where the next look-up under any name fetches it. On older kernels other failures are given as `ENOMEM`, which has not been tested there. See `mount/submounts.go`.

**Test.** `mount`: `TestWhatIsMountedBeneathADirectoryStays`.

**Cost.** Renaming a directory, or first meeting one that was moved, reads the mount table of every namespace: 3 ms with 740 processes in 12 namespaces.
One call may get `EINTR`. [docs/posix.md](../../../docs/posix.md#mounts-on-its-directories) has the other edges.
