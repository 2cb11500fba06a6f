# Readers got the kernel's old pages and sizes

## Found by

Independent tests of the mount, and the checker of a recorded load.

## How it showed

With no fault, a file that was open gave old bytes, an early end or zeros after another node had changed it: for half a second,
or for good after an `fchmod` or through `sendfile`. A seek to the end gave the old size, and the write after it overwrote another node's append.
A map stayed stale after a `read`, and a store then undid the other node's write.

## Cause

Files that had lain still were read through the kernel's pages. The mount left it to the kernel to notice a new size or time,
and answered a read or a seek at once, with the old size, while it made ready for the new one. Maps and splices never ask at all.

## Fix

- Readers bypass the pages, and no open keeps them. Some that the mount cannot see in `/proc` [do not](../maps/bug-a-read-into-a-map-was-lost.md), and their reads now wait for the new size.
- Maps and splices still use them. The client numbers each load of pages, and knows which came before a change (`client/pages.go`).
  Those are dropped, and the size is brought up to date, before an open, a stat, a seek, a read or a lock is answered.
- Files that are open for reading are looked at every 0.4 s, for programs that do none of those.
- An open file's attributes count as fresh from when they were asked for. A slow answer used to count from its arrival.

## Test

`TestTheKernelKeepsNothingStale`, `TestASlowAnswerIsNotTakenForAFreshOne`. The cases `seek-finds-the-true-end`, `idle-reader-sees-old-appends`, `idle-reader-sees-an-overwrite`, `no-early-end`,
`no-zeros-in-a-shrinking-file`, `sendfile-follows-the-file`, `open-file-sees-overwrite-after-fchmod` and `read-refreshes-a-mapping`.

## Cost

- No node keeps a file's bytes for `read`: each call goes to the mount, and to a block server unless it was read ahead. Each open, and each private map, drops the mapped pages.
  On a saturated machine a second reading of a 64 MiB file ran at about 170 MB/s, where it ran at 700 to 1,100. The first was no slower.
  There the main job, on two mounts, made about 65 files a second where it made 87, in two runs of a few seconds.
- A file that stays open for reading costs a call every 0.4 s unless its attributes are cached, and 500 a second at most for a mount.
- A seek to the end can wait 0.5 s, and fails with `EIO` if the pages cannot be dropped within 10 s.
