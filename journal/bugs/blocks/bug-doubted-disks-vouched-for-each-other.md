# Disks that were all in doubt vouched for each other

**Found by** a tester of [the fix for copies after empty disks](bug-exact-copies-after-empty-disks-were-accepted.md). `b081fdbd` has both too.

| Two block servers start on | Cause | Fix |
|---|---|---|
| An empty directory and an exact copy: `empty-disk-vouches-for-no-exact-copy` | The empty disk was refilled from the copy and accepted, and was then the sure server that the copy needed. | While any server is on a doubted copy, no other file is accepted without a sure server. |
| Older copies that lack only a deleted file: `copies-that-lack-only-deleted-files-take-no-only-copies` | Only a copy with the original's tally was doubted, and these were proved to lack nothing. | The record notes that a leader saw the swap, in `SawSwap`. Any copy of the former disk in that place is then doubted. |

**How it showed.** A file was confirmed, and gave `EIO` once the originals were back. In the second row so did an earlier file, which compaction had moved on the copies.

**Rejected.** To doubt every older copy needs no new field. But a backup that was put back disk by disk then took no write, as `backup-disk-by-disk-keeps-old-files` showed.

**Cost.** If all block servers are put on older copies on purpose while the metadata servers run, writes wait for `paddock block drain --undo` as well as for the repair. `status` says both.

**What is left.** Older copies that lack no file are still accepted if a new leader is the first to see them, as exact ones are. So are empty disks, if no file has any bytes.

**Tests.** `TestADiskThatIsRefilledFromAnExactCopyDoesNotVouchForIt` and `TestOlderCopiesThatLackNoFileAreDoubtedUnlessTheLeaderIsNew`.
