# A killed mount's empty frame got its final name

**Found by** an independent record of calls, seed 88101.

**How it showed.** A task wrote a frame and kept it open. Its mount was killed and started again, and the task renamed the frame through the new one. Others read it as empty.

**Cause.** Only the replacement of a file that has bytes was refused.

**Fix.** Any rename of an empty file whose maker has been fenced is refused, once. One that has some bytes still takes a free name (`killed-mounts-half-file-takes-no-new-name`), since to refuse that would stop the rotation of a dead node's logs.
No independent test has tried this fix.

**Test.** `TestAnEmptyFileOfAFencedWriterIsRefusedANewNameOnce`.

**Cost.** The first rename of an empty log that a dead node had open gives `EIO`.
