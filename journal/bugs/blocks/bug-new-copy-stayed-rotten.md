# A drain or a rebuild left its new copy rotten

## Found by

An independent test of the data path. Two reviews had noted the rest.

## How it showed

After a drain of a server with one rotten piece, with nobody catching up, the loss of one more server made the file unreadable (`cases/blocks/drain-leaves-two-sound-copies`).
A proof whose listed copies were all down named a sound file as damaged.

## Cause

The new copy was filled from the rotten one, and then mended only from that. The proof of a rebuild was content with one sound copy, took silence for damage, and did not run after `remove --force`.

## Fix

There is one proof for all of these. It needs every listed copy to answer and to be sound, and mends each from all the others. A new copy is stored as unproved until then.

## Test

`TestDrainOfARottenCopyLeavesSoundOnes`, `TestRebuildFromARottenCopyIsMendedFromASoundOne` and `TestProofBlamesNoFileWhileTheListedCopiesAreDown` in `internal/sim/proof_test.go`.

## Cost

The proof of a rebuild reads every copy, where it read one.
