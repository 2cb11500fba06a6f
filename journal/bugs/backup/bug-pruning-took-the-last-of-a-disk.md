# Pruning took the last of a metadata disk

**Found by** a tester at `b081fdbd`, with `snapshot-goes-on-a-full-metadata-disk`.

**How it showed.** A server at its reserve had 21 MiB free. Within a second of `snapshot delete` it had none, and could do nothing more.

**Cause.** All four partitions pruned at once, as fast as they could commit. The log grew by 3 MiB, and the state from 24 to 39 MiB. We take that for the copy that a compaction makes, since each flushed table then spans every partition.

**Fix.** While any disk that holds a partition is nearly full, a server prunes one partition at a time, and writes a 64th of that disk's free space in each 100 ms (`Store.Pace`). The script's disk then never had under 21 MiB, and had 43 MiB after 30 s. We did not measure the two halves of the fix apart.
Pruning also follows the rule of background jobs now: its batches go by bytes, a row that fails keeps no other, and `status` names the snapshot.
Our first version read the index in one transaction and struck the request out in another. A deletion that committed between the two was never pruned, which a new test showed in 13 runs of 20.

**Siblings.** Deletes beneath a snapshot take room too, and no pace would give it back. In three runs they left 23, 21 and 10 MiB of the script's 26, so a larger show could still fill such a disk. The runbook and `status` say to delete snapshots first. Purges and plain deletes already work on such a disk, by their own cases.

**Test.** `TestPruningSlowsDownForAnyNearlyFullDiskAndEnds`.
