# A repack skipped the pieces that its first copy lacked

## Found by

A review of an earlier fix.

## How it showed

`scrub --repack` moved only some of an arena's pieces, and said nothing.

## Cause

It took the arena's end, and each load of pieces, from the first copy that had anything.

## Fix

It goes by the longest copy, and asks the next for what one lacks.

## Test

`TestRepackGoesByTheLongestCopy` in `internal/sim/proof_test.go`.

## Cost

None.
