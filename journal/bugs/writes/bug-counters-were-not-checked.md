# fsck did not check the counters of epochs and tokens

## Found by

A review of the checker's limits.

## How it showed

With a counter damaged, or taken back by an older release's salvage, fsck was clean and numbers were used again.

## Cause

Only the counters of inodes and arenas were compared with the numbers in use, and only by fsck.

## Fix

fsck compares the epochs with every partition's standings and receipts, and the tokens with the arenas. A new epoch or arena also passes every row that partition 0 has, since fsck needs an epoch itself.

## Test

Two kinds of damage in `TestEachKindOfDamageIsFoundAndRepaired` (`internal/check`), and `TestCountersThatWereDamagedGiveOutNoEpochOrArenaTwice` (`internal/sim`).

## Cost

An empty scan or two for each join and each new arena.
