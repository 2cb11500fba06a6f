# An append's guessed size outlasted a truncation

## Found by

Independent tests of the mount.

## How it showed

After another node had emptied a busy log, `stat` on the appender's node gave 20 MB for as long as it stayed busy. An append to a file of nearly 2^63 bytes made other calls fail with `EIO`.

## Cause

Each appended piece was placed after the last one, so the first guess was handed on for ever. Nothing bounded it.

## Fix

The pieces are laid out again whenever the published size is learnt. An append that cannot fit gives `EFBIG`, and no size beyond the limit is shown.

## Test

`TestTheSizeOfAnUnpublishedAppendFollowsATruncationElsewhere`, `TestAnAppendShowsNoSizeBeyondTheLimit`. The cases `size-follows-a-truncation` and `append-past-the-limit-harms-nobody`.

## Cost

None.
