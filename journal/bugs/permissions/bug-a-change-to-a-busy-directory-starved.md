# A change to a busy directory starved

## Found by

An independent test of the store.

## How it showed

With no fault, a `chmod` or a move of a directory that 47 other mounts were using took up to a minute or more, in steps of 2.7 s.

## Cause

The change waited 2.5 s at the gate for the mounts' kernels to let go of the directory. By then what it had read was stale, or it had only cleared the way for its prepare.
Either way it left the gate, a mount was granted the directory again at once, and the next attempt had the same wait.

## Fix

A part that has been at the gate for 250 ms stays in it until its next attempt arrives, its transaction commits, or 3 s have passed (`store/gate.go`). That holds up no read or change.

## Test

`TestAChangeToABusyKeyWaitsForOneRecall` and `TestAChangeThatIsNotTriedAgainLeavesTheGate` in `store`, and the cases `busy-directory-changes-mode` and `busy-directory-moves`.

## Cost

The keys of a change that waited and was then refused are not cached for 3 s more. No format or protocol changed.
