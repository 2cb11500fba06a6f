# A crash in a salvage set aside the last copy of the metadata

## Found by

An independent test of the operator's tools.

## How it showed

The survivor was killed as it salvaged. At its next start it called its store damaged, and moved it to `damaged/` (`salvage-survives-a-crash`).

## Cause

The state was given to the new replica before the slot was, so the old replica opened a log with no state. And a damaged store was set aside whether or not anyone had another copy.

## Fix

The slot goes first, which only retires the old replica, and the state then changes in one batch. A damaged store stays in place until running servers have shown a copy of every partition.

## Test

`TestASalvageThatLosesPowerAtAnyStepCanBeRunAgain` and `TestADamagedStoreThatIsTheLastCopyIsNotSetAside` in `internal/store`.

## Cost

A server with a damaged store does not start until it reaches those copies. Emptying its directory overrules that.
