# Many callers, or one diff, took a mount far beyond its memory

**Found by** two testers, both models, at `b081fdbd`.

**How it showed.** With 512 threads that each wrote 2 MiB, a mount of 512 MiB passed 1 GiB and was killed. 800 readers took it to 1,305 MiB. A diff of 2.4 million paths took one of 256 MiB to 600.

**Cause.** Each request held a buffer of a megabyte while it waited, and nothing bounded their number. The diff gathered and sorted every path in the mount.

**Fix.** Direct reads have an eighth of `--memory`, and so have writes. The others wait in order, until their callers are killed (`fusedev/room.go`). A read takes its buffer only then, and a short one takes a short buffer.
The diff hands over its paths as the command reads them, and the command sorts them.

The kernel gives a write only with its bytes, so these ways to make one wait were considered:

| Way | Outcome |
|---|---|
| Stop reading the device | What the others wait for may be in it: a write-back, a close or an interrupt. |
| Drop the bytes, and fetch them again from the caller | It cannot find those of io_uring, and the caller's memory may be locked. |
| **Splice the request into a pipe, and leave it there** | Chosen, in the belief that the pipe refers to the caller's pages. It [holds a copy](../writes/bug-crossed-writes-waited-for-each-others-room.md), in the kernel's memory, which the figures below leave out. |

A pipe of over 256 places needs `CAP_SYS_RESOURCE`, and a request's head takes one. So a part now has at most 255 pages, and 1,040,385 bytes.
The first build hung in its own test. Calls whose later parts waited for room kept half-filled pieces, and those that had room waited for that memory. So a write that must wait first sends its file's last piece off.

| Load | Before | After |
|---|---|---|
| 512 writers | Killed at 1,024 MiB | 379 MiB |
| 2,000 writers | | 477 MiB |
| 800 readers | 1,305 MiB | 480 MiB |
| 2,000 readers | | 489 MiB |
| The diff, with `--memory 256MiB` | 600 MiB | 46 MiB |

**Test.** `TestWritesBeyondAMountsMemoryWaitInPipesAndCanBeKilled` and `TestAReportIsMadeAsItIsReadAndEndsWithItsError`. The cases are `many-writers-keep-to-the-mounts-memory` and `diff-keeps-to-the-mounts-memory`.

**Cost.** A call that waits for room also waits for whatever holds up those that have it, and its own `--patience` begins afterwards.
The guard learns of a request that passes through a pipe one system call later than of others. The command now holds the list of a diff.

**Siblings.** Loads and write-backs of pages cannot wait, since recalls need them. There are at most 1,024 long loads, and the kernel's limit on dirty pages bounds the write-backs.
A listing of a snapshot's directory still keeps all its entries. A process that keeps its maps locked could hold a thread of the mount for each write-back, and now holds one.
