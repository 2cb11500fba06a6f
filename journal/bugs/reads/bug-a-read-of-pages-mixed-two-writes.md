# A read of pages mixed two writes

**Found by** an independent review of what the manual admitted.

**How it showed.** Before Linux 6.6, one `pread` beside another node's overwrites could give parts of two. An emulated 6.1 guest is too slow to meet that: it made 26 reads. A build that takes a new kernel for such a one tore 37 of 767.

**Cause.** The kernel copies page by page, under no lock. A recall dropped the pages in between, and the rest were loaded after the write.

**Fix.** Each such `read` begins with a request. The mount notes the thread's count of reads in `/proc`, and a recall waits until that has moved, while new reads wait for the recall (`vfs/reads.go`). That build then tore 0 of 934 reads of 900 KB, and 0 of 122 of 20 MB.

It can still happen to a read that goes on for 2 s after the recall, to one beside a write of its own node, by io_uring or `io_submit`, and to a 32-bit or untraced caller.

**Test.** `vfs`: the transcript `recall-beside-a-read`. Case: `one-plain-read-sees-one-state`.

**Cost.** Before Linux 6.6, two readings of `/proc` for each `read`, and another node's write waits up to 2 s for it.
