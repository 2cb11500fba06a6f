# The torture starved its own disks, and left servers that could not be killed

**Found by** the tortures in `make test`, three of which outlasted their 270 s on a slow host.

**How it showed.** The process that serves the drives and relays waited ten times as long for a processor as it ran. Once it was killed, its servers stayed in an uninterruptible sleep.

**Cause.** Under the race detector a large allocation costs a page fault for every page, and `sync.Pool` drops a quarter of what it is given. A quarter of all processor time went in such faults.
go-fuse's loop took 1 MiB from a pool for every request, and TLS took 256 KiB for every Raft message. The relays copied all that they carried, and the load copied a file several times as it read it.
go-fuse also opens `/dev/fuse` without `O_CLOEXEC`, so each server kept its own drive's connection alive.

**Fix.** Drives are served by `fusedev`, with buffers that last. A relay with no fault and no backlog forwards at once. The load, short TLS writes and the verifying of pieces use their buffers again.
A block server checks its file before a write only if that could hide a cut. It also notes how far its own writes have reached, without which a cut just after one went unnoticed.
In one torture with drives, the torture's own process went from 109 s of processor time to 40-50, and the load from 82 to 20-23. The machine was shared, so wall times show little.
A torture without drives, on five cores, was not clearly faster: its time goes in the main job's mkdirs, beside a load that takes whatever is left. Once it took 85 s to empty the disks, where 5 to 9 is usual, and we do not know why.

**Test.** `TestAChildDoesNotInheritTheDevice` and `TestNoWriteHidesACutFromTheNextSync` fail without it. No test pins the processor time.

**Cost.** A connection keeps a few KiB more, and a drive up to 16 MiB. A deleted block file is noticed at the next sync, which is still before any write is confirmed.
