# A long read beside a truncation had a length that the file never had

**Found by** a case that was changed to accept it, and a later reading of that change.

**How it showed.** A program read 64 MiB in one `pread` while the file was cut to 100 bytes. The call returned some megabytes of old bytes.

**Cause.** The kernel asks for the call in parts, and reports those that it has been given, whatever the answer to the next. So only the old file is a right answer by then.

**Fix.** The mount stores the rest of the call in its caller's memory before it answers the first part (`mount/page_storedreads.go`). A change until then starts the call again, and one after it does not matter.

| Design | Wrong reads, of 20 | Cost |
|---|---|---|
| None | 20 | |
| Each part notes the file's extents, and the call is finished from those | 1 to 11, since the block servers free the bytes within a fraction of a second | Two takings of a mutex |
| "Attempt: store all of a long read before its first part is answered" | 0 | Four times as slow. It fetched its steps in turn, and checked each 64 KiB on a thread of its own. It also missed a call that began where the last had ended. |
| The rest is read as its parts would be, with read-ahead, and only memory that may be a shared map is checked | 0 | Two more copies of each byte after the first part |

On a shared machine, 64 MiB in one call took 86 and 85 ms against 72 and 67. In calls of 4 MiB it took 80 and 78 against 72 and 73, and in calls of 1 MiB, 58 and 64 against 64 and 68. Each figure is the median of nine reads.

**Test.** `read-beside-a-truncation-has-a-true-length`.

**Siblings.** A read whose memory cannot be found, one through the page cache, and one of hundreds of small buffers still depend on the noted extents. A snapshot's file never changes.

**A fault of this fix,** which a tester found: the caller's memory is the store, so a `readv` that named one buffer twice ended with the wrong bytes, and memory that may only be written gave a short read. A call whose buffers overlap is now not stored ahead, and one that cannot be read back goes on as if it had not been (`long-readv-fills-its-buffers-in-order`). A call with such buffers can still have the old fault beside a truncation.
