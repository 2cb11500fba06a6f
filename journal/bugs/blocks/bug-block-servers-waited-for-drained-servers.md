# Block servers that restarted waited for metadata servers that were drained

**Found by** an independent test of the fix that lets replicas grow.

**How it showed.** One metadata server grew to three. The two were drained, and died before their removal. Block servers that restarted then admitted nobody, and writes gave `EIO`.

**Cause.** A block server wants a second server's word on revocations once partitions have three replicas. It took the number of servers for that.

**Fix.** The map says how many replicas there are.

**Test.** Case: `block-servers-restart-beside-drained-servers`.

**Cost.** One new last field in the map.
