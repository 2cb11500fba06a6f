# fsck took a slow disk for a dead one

## Found by

An independent test of the operator's tools.

## How it showed

With 32 partitions and a healthy disk that gave 150 reads a second, `fsck --verify-data` and `scrub --once` failed, saying that its server did not answer.

## Cause

Every partition asked for up to 2,048 pieces in one call, all at once, and each call had a minute. A slice had ten minutes for 200,000 rows.

## Fix

A slice starts with 16 pieces in a call, and then asks for as many as take about 2 s. It ends after 20 s, and the next goes on from there.

## Test

`TestFsckVerifiesEveryPieceOnASlowDisk` in `check`, and the case `fsck-verifies-spinning-disks`.

## Cost

Each slice of data takes about four more calls to each block server. No format or protocol changed.
