# Crossed direct reads waited for each other

**Found by** an independent test of the recalls that wait for a direct read.

**How it showed.** Two nodes each read the other's mapped file, with `O_DIRECT`, into their own map. Each round took 10 s, and `msync` gave `EIO`.

**Cause.** Each recall waited for a read that waited for the other recall.

**Fix.** A recall waits for no read from its own mount, which stores those through the map. Reads that cross between two mounts on each node can still wait so.

**Test.** The case `crossed-direct-reads-into-maps-do-not-stall`.

**Cost.** None.
