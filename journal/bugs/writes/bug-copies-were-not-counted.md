# An arena with too few copies was never noticed

## Found by

An independent test that damaged single rows, and deleted a block server's file under it.

## How it showed

With an arena that listed one server, or a server whose file had been deleted or cut, all was said to be well, and the next lost disk took 208 files.

## Cause

The healer looked only at the servers that a record listed, and only when one came or went. Linux goes on taking writes and syncs for a deleted file.

## Fix

Each pass counts every arena's servers against `--copies` and adds what is lacking, and there is a pass each minute. No unlisted copy is dropped meanwhile.
A block server looks at its file before each write, after each sync and at each probe, and stops if it has no name or has shrunk.

## Test

`TestArenaThatListsTooFewServersIsGivenItsCopies` in `internal/sim/proof_test.go`. `TestAFileThatIsDeletedOrCutUnderItsServerIsAFailedDisk` in `internal/block/mend_test.go`.

## Cost

An `fstat` for each write and sync, and a scan of the arenas once a minute, or less often if it is long. While a copy is added, the record's `Leaving` names no server, which the last release treats as one that was abandoned.
