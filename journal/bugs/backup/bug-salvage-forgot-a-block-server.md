# After a salvage, fsck called files lost that a running block server had

## Found by

An independent test of the operator's tools.

## How it showed

The copy that was salvaged was older than two block servers, to which the data had moved. `status` said "All is well" without them, and 100 of 100 files gave `EIO`
(`salvage-finds-a-newer-block-server`).

## Cause

A block server registered only at its start.

## Fix

It watches the control partition's term, and registers again when that leaps.

## Test

`TestABlockServerThatASalvageForgetsRegistersAgain` in `internal/sim`.

## Cost

One small call a second from each block server. One that was removed and left running joins again after a salvage, as it would at a restart.
