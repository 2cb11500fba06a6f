# A repair took an older server's silence for an answer

**Found by** a tester, a model, in the fix that checks settings after a salvage.

**How it showed.** A set was salvaged during a rolling upgrade. The repair succeeded, and the trash stayed half off for good.

**Cause.** A server of level 1 takes the request for another, and finds nothing. The repair then cleared the mark of the salvage, and no later one looked.

**Fix.** The reply says that the settings were examined. Without that the repair fails, keeps the mark, and says to replace the server.

**Test.** `repair-beside-older-servers-leaves-no-trash-half-off`. It needs the older program, so `make check` does not run it.
