# A metadata server that was left out of a restore replaced what was confirmed since

## Found by

An independent test of the operator's tools.

## How it showed

Every server but one was put back to a cold backup, and new files were confirmed. When the last one started on its own disk, a quarter or more of
them were gone, and `status` said "All is well" (`cases/backup/restore-survives-a-late-metadata-server`).

## Cause

Witnesses caught only a disk that was too old. This one came from a history that had been abandoned, and its logs had higher terms, so it won elections.

## Fix

Each start tells the witnesses which marks it has skipped (`witness/gaps.go`). A server whose own ledger has skipped marks for a majority of the
metadata servers was part of a history that they have lost. It treats its disk as an old one: it stands by, votes for nobody, and is refilled.

## Test

`TestAServerLeftOutOfARestoreGivesUpItsLaterHistory` and `TestAServerLeftOutOfARestoreMakesNoMajority` in `internal/store`.

## Cost

One more sync at each start, under a new key of the log database. The witnesses' message and ledger have one more field, of a few kilobytes at most, which older programs pass over.
