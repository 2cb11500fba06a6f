# A copy on full disks dropped earlier writes

**Found by** reading, and then by a case.

**How it showed.** A program wrote a record, and then a `sendfile` into the same file ran out of room. The record was gone too, in 12 files of 12.

**Cause.** The record and the copy's first bytes shared a piece, and to part them both were stored again, for which there was no room.
A refused write through the kernel's pages failed the draft without publishing anything first.

**Fix.** A publication can leave out a piece's last bytes, as if they had been truncated. The calls before a refused write through the pages are published too.

**Test.** `copy-on-full-disks-spares-earlier-writes`, `TestACallThatRunsOutOfRoomCostsNoEarlierOne`.

**Cost.** The bytes that are left out keep their room for as long as the piece does. A new field in `Publish`.
