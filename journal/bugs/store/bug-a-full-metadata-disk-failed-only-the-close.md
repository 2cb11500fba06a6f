# A full metadata disk failed only the close

**Found by** an independent test of the servers.

**How it showed.** `echo line >>log` exited with 0, and the line was gone, for as long as the disk was full.

**Cause.** Only a publication asked whether its partition had room. What `write` went by knew only the block servers.

**Fix.** Joins and renewals name the full partitions. A write to one asks its leader first, so writes resume as soon as creates do. In the tenth of a lease before a mount hears, only the close fails, and the file takes no new name.

**Test.** `sim`: `TestAWriteFailsForJustAsLongAsAMetadataDiskIsFull`. Case: `full-metadata-disk-refuses-the-write`.

**Cost.** A new last field in two replies, and one new call, which is made only while a disk is full.
