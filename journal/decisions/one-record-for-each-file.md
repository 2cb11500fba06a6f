# One record for each file

**The problem.** Several kernels held one file's pages and size at once. The mount kept an image of each page to tell stores from old bytes,
held sizes back, and guessed from `/proc` when a reply had landed. Twenty cases of lost stores, zeros and false ends stayed open.
[Delegations](delegations.md) remove the cause. This entry is about the kernel's side of them, `internal/mount/vfs`.

## Choices

| Question | Options | Chosen |
|---|---|---|
| Who takes a delegation? | Every writer and reader, as a prototype did. Or only a kernel that has pages. | Pages. The servers guard each publication anyway, so logs, `RWF_APPEND` and writers that cannot reach their block servers behave as before. |
| Writes through `O_RDWR`? | Always delegated: a writer whose link failed after an `fsync` then held up the next until its fence (`open-sees-an-overwrite-of-its-mounts-write`). Never: SQLite points, through its map, at log frames that are not published. | Delegated while the mount has a map that can be stored to. |
| How are pages dropped? | A notice drops a range, but waits for our own answers while it keeps `/dev/fuse` open, so a killed mount never ends. A second process can end that, unless it is killed too. A visitor's `open` is safe, but drops the whole file and stops at each parked read. | The visitor. Reads that were parked before it began are answered, and it drops their pages as it passes. |
| How is a size raised? | `NOTIFY_STORE` from unreadable memory works even during a truncation, but locks one page. A visitor's `stat` is safe, but Linux 7.3 ignores it during a truncation or an extending write, and that write may be waiting for the very page. | The notice. If the file has pages, it goes through a clone of the device, and a guard process fails the requests of a killed mount. |
| How is a store found that is not yet marked dirty? | Dropping pages at each sync loses a disk's direct read into the map. Images took as much memory as the map. | A sum for each page. Six maps of 200 MiB take the mount to 97 MiB. |
| A write-back that is refused? | An error stays in the kernel, and fails a later program's `msync` unasked. | Answer with success, and fail the syncs ourselves. |

## Wrong guesses

- **That `NOTIFY_RETRIEVE` shows whether a page is there.** On Linux 7.3 it seems to pass over one that is being read. `write-beside-a-mapping-survives` lost 11 writes of 4,000, and none with `cachestat`.
- **That a notice is safe on any page that no parked read has.** Reads on their way to the mount have locked pages too. `killed-mount-exits-amid-recalls` hung in its fourth round. To use only pages beyond the kernel's size, and otherwise a `stat`, hung a `sendfile` beside a local appender instead.
- **That a recall may end a `sendfile` into the file.** A reader on another node then cut 44 copies of 128 short. The recall now waits for the call, and 0 of 215 are.
- **That a load may go ahead after some tries at the size.** The `fallocate` that kept the kernel from taking it was waiting for the recall, which waited for the load. It now steps aside, and in the end fails.
- **That only descriptors which write need to read promptly.** A read-only SQLite connection saw torn transactions.

## Misses

- A splice takes a page and then looks at the size. Only time protects it from the padding, and that is now 0.1 s where it was 0.5 s, so that appends show promptly.
- Before Linux 6.6, and for `O_SYNC` writers that cannot be traced, writes go through the pages. `copies.go` narrows the races with stores to the same bytes, and does not close them.
- Nodes that map one file through `O_RDWR` take turns, even if none stores. No request tells of a store.
