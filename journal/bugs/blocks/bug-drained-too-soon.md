# A server was called drained before its copies had been checked

## Found by

An independent test of disks and healing.

## How it showed

`block drain` returned while the server had the only sound copy (`cases/blocks/drained-disk-may-be-pulled`). Had it died then, `block remove` would have forgotten it without a proof.
The command also exited with 0 if somebody undid the drain.

## Cause

"Drained" meant that no record listed the server, and the check comes after it is taken off the list. Nothing stored said that the check was owed.

## Fix

The transaction that takes a server off the list notes it as missed, and only a proof that holds strikes that out. A drain that is undone is an error.

## Test

`TestServerIsNeitherDrainedNorForgottenUntilTheCopiesThatReplaceItsOwnAreProved` and `TestServerOnTheWrongDiskIsNotDrained` in `internal/sim/proof_test.go`. `TestADrainThatIsUndoneFails` in `cmd/paddock`.

## Cost

Two more small transactions for each move. A drain does not end while one of its arenas has a piece that is sound nowhere, until that file is deleted or `fsck --repair` records its loss. `block remove --force` does not wait.
