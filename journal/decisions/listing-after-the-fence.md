# A fence is recorded before its files are listed

## The problem

A fence frees a dead node's locks and name, and must keep its half files from replacing good ones. The second took [minutes, or for ever](../bugs/fences/bug-a-fence-did-the-dead-nodes-bookkeeping-first.md), and the first waited for it.

## The decision

A fence revokes, installs and records, and reads nothing of the files. If the epoch was writing any, its record says `Unlisted`, and the keeper of leases lists them afterwards. A new keeper carries on from that flag.

| Call | What keeps a half file out meanwhile |
|---|---|
| Its own rename or link | It finds the writer's standing in the file's partition, as it always did. |
| The rename of a directory above it | That already asked the keeper about the writers beneath. The keeper now answers once each of their files has been tried. |
| The same, above a file that was set aside | The answer names those files, and the rename gives `EIO` if one is beneath. A damaged record is passed over, as before. |

A keeper of level 1 would forget the flag, and answer too soon. So until level 2 is in force the listing comes before the record. It is the same code, and a file that is set aside holds up nothing there either.

**One rule for batches,** `kv.UpdateEach`: a transaction takes items until it has 128 KiB, one that fails is halved, a single item that still fails is set aside, and an outage blames no item.
Each step says how many bytes it has handled. To count them by wrapping the transaction was rejected, since package `history` knows its own transactions by their type.

**Tidying is a duty of its own.** Each partition's leader goes through its lists once an hour. Before, a new row looked at the first two, so two lasting rows kept all the others.

| Option | Why not |
|---|---|
| Only make the listing cheap | That is what level 1 does, and it meets the mark. But the time still grows with the files, and a slow ancestor holds the locks. |
| List at each partition's leader, with no word to the keeper | A directory's rename would have to ask every partition whether it has finished. |
| List nothing, and follow every fenced epoch's files at each rename | Each rename of a large tree would cost all the deaths so far. |

## Measured

Real processes on four cores: three metadata servers, 16 partitions, outputs eight directories down, and `bench render` at 60 files a second on a survivor. A relay delayed every connection to a server by 1 ms each way. One run each.

| Nodes | Outputs each | Level | The lock is free after | A task's directory is refused after | The render's longest stall |
|---|---|---|---|---|---|
| 8 | 200 | 2 | 9.4 s | | 0.15 s |
| 80 | 20 | 2 | 10.0 s | 10.2 s | 0.40 s |
| 80 | 200 | 2 | 10.3 s | 11.5 s | 0.39 s |
| 80 | 200 | 1 | 11.9 s | 12.3 s | 0.32 s |

The lease is 10 s. In the simulation, four fences are recorded in 27 ms with 20 outputs each and with 200. Until the files are listed they take 124 and 754 reads between servers, and 22 and 26 transactions.

## What is left

- The first rename of a directory reads each incomplete file beneath it. With 1,600 and round trips of 2 ms, its refusal took 9 s, since each was read twice, in turn.
  They are now read once, 64 together (`kv.Prefetch`). In the simulation that took it from 7.8 s to 1.1 s (`TestTheRefusalOfADirectoryTakesNoRoundTripForEachFile`). With a snapshot, each still takes a read of its own.
- **No fence ends while a partition is down.** `status` now names the partition. The keeper cannot tell one that is down from one that only it is cut off from, and which still serves the fenced mount.
  To free the locks then would let the old holder write after the new one. A partition would have to stop serving when it has not heard from partition 0 for a lease, which would put clocks into the safety of writes. We did not build that.
