# A restart believed pages that a failed sync had never written

## Found by

An independent test of the data path, on ext4 over a disk that refused writes for a moment.

## How it showed

Both block servers stopped on the write error, were started again, and were called well. All that they confirmed from then on was
gone after their next start: 20 of 20 synced files (`cases/writes/files-survive-a-past-write-error`).

## Cause

When Linux fails to write a page it reports that once, marks the page clean, and keeps it. The next run's sync so succeeded without
writing it. The replay read the last frames of the journal from the cache, and chained all later ones to them. On the disk the journal
ended before them. The label, the heads and the witness's ledger were believed in the same way.

## Fix

A start syncs the disk and drops its pages from the cache before it reads anything (`Disk.DropCache`). The disk in memory now has this fault.

The metadata server does not share the mistake. Pebble replays its log into a new table and writes a new manifest at each start, so nothing is chained to
a cached page. The stamp and the witness's ledger are written to a new file, which is renamed only after its own sync has succeeded, and
opening the databases syncs the directory that has them before any call is answered.

## Test

`internal/block/restart_test.go`, for the journal, the label and the ledger.

## Cost

A block server starts with a cold page cache.
