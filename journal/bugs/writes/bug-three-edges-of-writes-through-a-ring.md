# Three edges of writes through a ring

**Found by** a tester, a model, who was trying this release's fixes.

**How it showed.** The close of a direct descriptor published nothing after long `O_DIRECT` writes. A finished write was dropped when its task was killed in the next. And since the first fix for direct descriptors, small writes are ten times slower beside a second writer.

**Causes and fixes.** We had put the first two down to requests that cannot be found. A trace of each part showed four separate causes.

| Cause | Fix |
|---|---|
| A write with `O_DIRECT` is carried out inside `io_uring_enter`, with the ring locked. Its `fdinfo` then shows no size, so the mount mapped only the first entry. | It then reads the entries from the program's own map. |
| The vector of a long `writev` had been used again. Its entry still said that it had one buffer, which shows that a short part is the last. But only a call's first part was judged so. | The count is kept for the later parts. |
| A kill withdrew the next write's request, and that was taken for the rest of the finished one. | A withdrawal does not count if the part can have no sequel, and the program has taken a result since. The file is incomplete, as before. |
| `/proc` shows only a descriptor's inode, so with two open files it could be the other's. | The mount asks the kernel which handle the descriptor has, once, and keeps the answer until a `FLUSH`. |

If the entry itself has been used again, only [the count of its pages](bug-a-hint-published-a-writev-in-parts.md) says where the write ends.

**Test.** `ring-writes-are-published-only-without-a-descriptor` has all but the third. The cases `close-of-a-direct-descriptor-publishes-long-writes`, `finished-ring-write-outlasts-a-kill-in-the-next` and `second-writer-slows-no-ring` hold.
