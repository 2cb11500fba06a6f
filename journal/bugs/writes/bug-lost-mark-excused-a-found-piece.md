# A piece that had once been given up was excused from every proof

## Found by

Suspected by an independent test of the operator's tools, and then shown in the simulation.

## How it showed

`block remove` forgot the server with the only sound copy of such a piece, without `--force`.

## Cause

`Owner.Lost` was never cleared when the data came back, and proofs pass over pieces that have it.

## Fix

A proof clears the mark of a piece that it finds sound, and every disk that comes back is followed by one. Data can also come back unseen, when a read error ends.
So the mark lets an absent server be forgotten only if the listed copies do not hold the piece at all.

## Test

`TestPieceThatWasGivenUpAndCameBackIsNoLongerLost` and `TestPieceThatWasGivenUpOverAReadErrorStillKeepsItsServer` in `internal/sim/proof_test.go`.

## Cost

A dead server that shared an arena with a file that is known to be rotten is removed only by force, or once that file is deleted.
