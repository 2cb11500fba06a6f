# A salvage gave out arena, epoch and token numbers again

## Found by

An independent test of the operator's tools.

## How it showed

After a salvage and a clean fsck, a rolling restart of the block servers destroyed 100 of 100 files, old or new. Creates failed, or
succeeded and put their bytes in another node's file. The cases are `old-files-survive-a-salvage`, `files-after-a-salvage-survive`
and `calls-after-a-salvage-are-true`.

## Cause

The counters went back with partition 0, while block servers kept the forgotten arenas and other partitions the forgotten epochs' receipts.
An old copy's dead ranges were merged into the new arena of the same number, and an old receipt answered a new call. A spare arena could
also be lent from a seal that the lost history had written beyond. A block server that remembered a later version of an arena's record refused for good to drop its copy.

## Fix

The batch that makes the salvaged replica also makes the counters leap, by the clock, so that two salvages of one backup differ. It revokes the live
epochs and retires the spares. The skipped arena numbers are recorded, so that only fsck drops their copies. A refused drop raises the record's version.

## Test

In `internal/sim/salvage_test.go`: `TestNoNumberOfTheHistoryThatASalvageLosesIsUsedAgain`, `TestASalvageFencesTheEpochsThatSeemLive` and
`TestAServerDropsACopyThatItWasGivenInTheHistoryThatASalvageLoses`. In `internal/store`: `TestTwoSalvagesOfOneBackupLeapToDifferentNumbers`.

## Cost

After a salvage, epochs and arenas have numbers of sixteen digits, and fsck shares out the arenas less evenly. Partition 0 gains two counters, which an
older release ignores. A repack that an older release leads would not end after a salvage by this one.
