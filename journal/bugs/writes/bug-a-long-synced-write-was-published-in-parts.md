# A long synced write that the mount could not read was published in parts

**Found by** an independent test of what the manual admitted.

**How it showed.** Another node saw 1,044,481 bytes of a synced write of 3 MB, and a crash could leave them. The write came through io_uring, or had `RWF_SYNC` and a caller that the mount may not trace.

**Cause.** No `FSYNC` follows a direct write, so each part is published before it is answered. The mount could not fetch the rest from the caller's memory.

**Fix.** A refusal: a full first part gives `EOPNOTSUPP`, and nothing is written (`refusesInParts`). Two cures failed.

- The early parts cannot be held back. If a later one fails, `fuse_direct_io` returns their sum, [as if they were synced](bug-a-failed-synced-write-reported-its-first-parts.md).
- The commit "Attempt: send every unseen write-only descriptor through the pages" kept these calls whole, and the next reverts it. `fuse_fill_write_pages` ends a request at each page that is filled in part.
  So a kill tore a plain `write` of 30,000 bytes in 7 logs of 20, against none. That is by far the commoner call.

**Test.** `TestCallsThatAreNotCounted`. Cases: `long-synced-write-is-whole-io-uring`, and `long-synced-write-is-whole-without-ptrace`, which now accepts a refusal that leaves the file empty.

**Cost.** Such a program must write 1,044,480 bytes at most in one call, or call `fdatasync`. Nothing is refused on a mount with the option `sync`, so none before Linux 6.18. [Some calls still go in parts](open-long-writes-by-unseen-callers.md).
