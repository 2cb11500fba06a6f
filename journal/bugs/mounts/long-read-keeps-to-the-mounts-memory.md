# One long read took a mount far past its memory

**Found by** an independent test of long reads.

**How it showed.** One read of a 700 MiB file, beside an appender on another node, took a mount with `--memory 128MiB` to 880 MiB.

**Cause.** A call whose file changed between its parts was read again into one buffer of its whole length.

**Fix.** `Handle.Pour` takes the extents of one publication, and the mount stores them in the caller's memory 4 MiB at a time. All such calls share 32 MiB. If bytes are gone, it takes a new map and stores again what differs.

**Test.** `cases/mounts/long-read-keeps-to-the-mounts-memory`, `TestAPouredReadGivesOnePublication`.

**Cost.** One more question to a metadata server for each call that is read again. The call fails if the file is meanwhile truncated below the parts that the kernel has counted and its bytes are freed, since those parts have been overwritten by then.
