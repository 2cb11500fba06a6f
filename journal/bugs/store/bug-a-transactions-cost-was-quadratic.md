# A transaction's cost was quadratic, and a prepared part had no bound

**Found by** testers at `b081fdbd`, with `deleting-large-files-stalls-nobody` and `overwrite-beside-a-snapshot-is-saved`. The entry that could not be replicated was a lead of theirs.

**How it showed.** With any snapshot, deleting 256 files of 150 extents held up a partition's saves for 25 s, and an overwrite of 16,000 extents gave `EIO`.

**Cause.** With a snapshot, each piece that is dropped costs a scan of history. Four steps then went through a list for each scan:

1. the transaction's own changes;
2. the claimed ranges of the stem, under the leader's mutex;
3. the locked keys of the stem, under that mutex;
4. the stem's recent writes, under that mutex.

The first had been mended with the store's rebuilding, which was enough for both scripts at their usual sizes.

A prepared part is also logged with its compares, which nothing bounded. Between two partitions of one server no message's limit applied, so the entry could be too large to send, and the partition would commit nothing more in that term.

**Fix.** The lock table keeps its keys in a B-tree and its ranges in a region tree, behind a count for each stem, so a key without locks near it still costs one look in a map. The recent writes of a stem that many scans lie in are sorted once. A part of over 14 MiB is refused with `E2BIG`. A transaction counts the bytes that it reads too, so that a job's batch is bounded by its rows.

**Measured** on three cores with 64 partitions, with `ROUND_TRIP=2` (2.5 ms in fact), one run each. The files have 150 extents.

| Files | No snapshot | An older snapshot | One that has the files | Longest save beside |
|---|---|---|---|---|
| 26 | 2.3 s | 2.3 s | 2.3 s | 0.09 s |
| 256 | 4.5 s | 4.1 s | 4.0 s | 0.09 s |

The overwrite of 16,000 extents took 1 s on loopback. With that round trip, and a snapshot that has the file, it took 4 s.

**Not done.** The report proposed to skip the scan for a file that is newer than every snapshot. That would lose data: the file that keeps truncated bytes in the trash is new, and its pieces are old.

**Tests.** `TestATransactionOfManyScansIsCheckedInLinearTime`, `TestManyScansLoseJustWhenOneOfThemWould`, `TestAPartThatNoFollowerCouldBeSentIsNotPrepared` and `TestATransactionCountsWhatItReadsAndChanges`.
