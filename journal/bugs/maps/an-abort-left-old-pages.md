# `umount -f` left old pages for good

**Found by** the project's own case, which was listed as impossible. A reviewer, a model, doubted the proof.

**How it showed.** On Linux 7.3, maps and `sendfile` gave a file's old bytes after `umount -f` and an overwrite on another node.

**Cause.** That kernel takes no notice once the connection is aborted. The proof stopped there, but notices are not the only way to drop a page, and the mount's process outlives the abort.

**Fix.** If a notice is refused after the abort, the mount works through the users of the files that may have pages. Recalls wait for that, and so does the return of the epoch.

| What it does | Takes away |
|---|---|
| Copies a descriptor with `pidfd_getfd`, and maps it | Every page of a file that is open for direct I/O, since `fuse_file_mmap` drops them first. That is any file but an input. |
| `MADV_PAGEOUT` on each map, and `POSIX_FADV_DONTNEED` | An input's pages, unless two processes have them mapped |
| `SIGBUS`, and `SIGKILL` a second later, to a process that still maps a file which `cachestat` has not shown empty | The rest, and the maps of files that nobody has a descriptor of |

Those processes would get `SIGBUS` at their next use of the map after any other end. One that would never have used it again is ended needlessly.

A recall that came between the end of the connection and the guard's last notice also gave its delegation back too early, on every kernel. It now waits too.

**What remains.** A process that the mount may not trace keeps its pages, and so does a descriptor that is in a socket or an io_uring. So do all, if the mount is stopped or killed at the time of the abort.

**Tests.** `TestEachEndOfAMountLeavesNoOldMapNoBarePlaceAndTheSameHold`, and the cases `aborted-mount-maps-no-old-input` and `aborted-mount-leaves-no-page-to-any-user`.
