# A read that waited for a block server kept a mount from rejoining

**Found by** the torture, on a busy machine (seeds 513727967 and 635540526).

**How it showed.** A mount that was to resume by itself gave `EROFS` for over 20 s after its fence. With a block server paused, `paddock rejoin` failed outright if any program was reading.

**Cause.** Before a rejoin the mount waits for the old calls to end, and in twenty or more of its rounds it waited for every request. So it took twenty times as long as the slowest read.
In a timed drain, reads were the largest part. That they were so in those two runs is inferred: their records do not say.

**Fix.** A drain does not wait for a direct read through a read-only descriptor. No change can follow it in the same call, and it holds no lock that a change needs.

**Test.** `internal/mount`: `TestAReadThatWaitsForABlockServerKeepsNoMountFromRejoining`.

**Cost.** None. Before Linux 6.6 every read is still waited for.
