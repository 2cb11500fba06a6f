# A renamed file lost what was mounted on it

**Found by** an independent test of names.

**How it showed.** A node hid a file by binding an empty one over it. Another node renamed the file, and users could read it.

**Cause.** A mount belongs to the kernel's name of the file. No look-up moves that, and one that misses the name detaches the mount.

**Fix.** A thread of the mount renames the file in the kernel alone, from a mount namespace in which it is not covered. If the old name is looked up first, the file waits in the lobby.

**Test.** `bound-file-outlasts-another-nodes-rename`, `bound-file-outlasts-a-lookup-of-its-old-name`, `TestWhatIsMountedOnAFileFollowsAnotherMountsRename`.

**Cost.** The look-up that meets such a file gives `EINTR`. The mount remembers a name for each file that the kernel holds, and reads the mount tables when it finds one under a new name. It needs `CAP_SYS_ADMIN` and a writable mount. It can miss a bind that was made a moment ago, or whose file was last used by another hard link.
