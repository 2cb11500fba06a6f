# A stat missed its own mount's write

## Found by

An independent test of the mount.

## How it showed

20 of 28,491 stats lacked a write that had returned before they began.

## Cause

The server answered before the publication. By the time the answer arrived the file had been closed and forgotten.

## Fix

The last attributes of written files are kept after their close, for the answers that were asked for before it.

## Test

`TestAStatCountsAWriteThatIsClosedBeforeTheAnswerArrives`. The case `stat-counts-own-writes`.

## Cost

A few MiB of memory at most.
