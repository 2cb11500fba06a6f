# Many open files got a mount fenced

**Found by** an independent test of the protocol.

**How it showed.** An ordinary user held over 1,048,576 files open. The mount was fenced, and everybody's unpublished writes on it were lost.

**Cause.** Each renewal lists the open files, and the server refuses a longer list.

**Fix.** Beyond a million, an open gives `ENFILE`. As on Linux, root has some more.

**Test.** `client`: `TestAMountOpensNoMoreFilesThanItCanReport`. Case: `many-open-files-fence-nobody`.

**Cost.** One user can use up the million, and the others then get `ENFILE` too.
