# Mending a bad sector stopped the server

## Found by

An independent test of the data path.

## How it showed

A block server exited at each scrub or read of one small file (`cases/blocks/bad-sector-is-mended`). Now that every restart is followed by a proof, it would have done so in a loop.

## Cause

A mend wrote the piece's exact bytes. To write part of a page the kernel reads the rest, which failed, and a failed write stops the server.

## Fix

If the first or last page of a piece cannot be read, the mend writes it whole, with any neighbours' bytes from another copy.

## Test

`TestABadSectorUnderPartOfAPieceIsMendedWithItsNeighbours` in `internal/block/mend_test.go`.

## Cost

None.
