# A mapped page overwrote confirmed writes

## Found by

xfstests' generic/344 and 346, and an independent test of the mount.

## How it showed

- 246 of 4,000 `pwrite` calls were lost while another thread stored to other bytes of their pages.
- Another node's closed append became zeros, if the last page was dirty here and anything ran `stat`. Maps of growing files also showed zeros.

## Cause

- The kernel drops a page and then sends a direct write. A store in between loads the page again, and it is written back whole.
- Only cached descriptors were guarded as a file grew, though a direct one can be mapped too.

## Fix

The client notes the ranges that are written after a page was loaded, and leaves them out of that page's write-back. Every descriptor that can read is guarded.

Between nodes the unit of a map was the page until [a later fix](bug-a-map-undid-another-nodes-stores.md).

## Test

`TestTheKernelKeepsNothingStale`. The cases `write-beside-a-mapping-survives`, `append-beside-a-dirty-page-survives` and `no-zeros-in-a-mapping`.

## Cost

A file that is both mapped and written on one node has its pages dropped every 0.4 s. A `stat` of a mapped file that has grown elsewhere waits 0.5 s.
