# A drain dropped the only sound copy while it could not be read

## Found by

An independent test of disks and healing. The case of unpublished bytes was known from a review.

## How it showed

One copy was rotten, and the other's server was drained during a passing read error. The file was `EIO` for good (`cases/blocks/only-sound-copy-outlasts-a-read-error`).

## Cause

A mend that could not read its source failed as one does whose source is rotten, and that was taken for "no better there". Unpublished bytes that could not be read were not compared.
By reading, and then in tests, we found two more ways to the same loss: a piece that a listed copy lacked was not mended at all, and copies that were rotten in different parts of one piece, which readers can use, were taken for useless.

## Fix

A copy is kept until it has been read and has nothing better. Missing pieces are mended too, and a piece is mended a checksum at a time if no source has all of it.

## Test

`TestOnlySoundCopyIsNeitherDroppedNorCalledDrainedWhileItCannotBeRead`, `TestCopyThatLosesAPieceAfterItsMergeIsRefilledBeforeAnotherIsDropped` and `TestCopiesThatAreRottenInDifferentPlacesMakeSoundOnes` in `internal/sim/proof_test.go`.

## Cost

Such a drain waits until the sector reads, the file is deleted, or the server is stopped and removed by force.
