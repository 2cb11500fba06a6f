# fsck named a sound file for bytes that it had given up

**Found by** reading the code.

**How it showed.** In a test, a truncation had taken effect and not yet dropped its extents. Their piece was rotten, and fsck listed the file as damaged.

**Cause.** The rule for a piece's copies did not know of the `Cut` that hides it.

**Fix.** A piece that is wholly hidden is no loss, to fsck or to a proof.

**Test.** `check`: `TestBytesThatATruncationHidesAreNoLoss`.

**Cost.** None. Damage to the hidden part of a piece that the file still uses is reported as before.
