# A block server that was left out of a restore destroyed files

## Found by

A lead from an independent test of the operator's tools, reproduced in simulation.

## How it showed

Every server but one block server was put back to a backup. The files that had been deleted since were discarded again from the restored copies.
A new file was destroyed too, if its arena got the number of one that only that server remembered.

## Cause

A merge buried whatever was dead on its source, on the strength of the arena's number alone.

## Fix

The healer's merges bury nothing. If a source has dead bytes that the copy has not, the arena is swept, and a sweep asks the files. Numbers beyond the
counter that a block server lists are skipped. Tokens keep up with the clock, since a restore gave them out again, and a renewal names its join.

## Test

`internal/sim/restore_test.go`.

## Cost

A returning server gets its room back a sweep later. `block.Merge` and `api.Renew` have more fields, which an older release ignores, and tokens have sixteen digits.
