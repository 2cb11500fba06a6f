# Open: a read into a map is lost if its caller is not seen

**Closed in format 6,** by [an error from the next sync](../../decisions/pages-that-leave-unasked.md), but for the ways listed there.

`cases/maps/read-into-a-mapping-survives-without-ptrace`. A direct read [fills pages that have been dropped meanwhile](bug-a-read-into-a-map-was-lost.md), and a mount that may not trace the caller cannot store the bytes itself.

## No cure

We tried to keep the pages from being dropped at all while no other node changes the file. Under Linux 7.3:

| Build | Tiles lost, of 200 |
|---|---|
| As it is | 60 |
| Opens keep the pages (`FOPEN_KEEP_CACHE`) | 58 |
| And a new mtime keeps them (no `AUTO_INVAL_DATA`) | 58 |
| And the mount's own drops are taken out | 48 |

The reason is `mmap` itself. For a file that is open for direct I/O, `fuse_file_mmap` calls `invalidate_inode_pages2`, and asks nothing. So one of the two descriptors must go through the pages, and that is chosen when it is opened. Either way no tile is lost, but:

| Through the pages | What broke |
|---|---|
| The mapped one: every untraced `O_RDWR` descriptor | [Synced records beside a map were damaged](../../decisions/untraced-callers.md). |
| The one that is read: every untraced `O_RDONLY` descriptor. See the commit "Attempt: let untraced readers read through the pages", and its revert. | 98 plain reads of 735 mixed two writes, against none of 1,017 (`one-read-of-pages-sees-one-state`). A fence failed the reads of 10 tasks in 30, against none (`reader-outlasts-a-fence`). |

Each trades a rare loss for common wrong answers.

## No refusal

A `READ` does not name its target. To refuse every read by a process that has a map would end SQLite in WAL mode, and to refuse `mmap` would end every shared map. [Nor can the mount be refused](../writes/open-long-writes-by-unseen-callers.md#a-killed-call).

An independent check against excerpts of the kernel's source found both arguments sound.
