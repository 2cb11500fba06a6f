# A fenced node destroyed its successor's frames

## Found by

An independent test of fences.

## How it showed

A task was paused inside `rename`, `open(O_TRUNC)` or `unlink`. Its mount was fenced, and another node published the frame. When the first
node returned, the call went through: 24 frames of 24 were replaced or removed (`cases/fences/fenced-node-changes-nothing`).

## Cause

The mount took a new epoch by itself, and a change ran under whichever epoch was live when it reached the client.

## Fix

A fenced mount is held: it reads, and refuses changes with `EROFS`, until `paddock rejoin` or `paddock release`. `--on-fence resume` rejoins at once.

Holding is not enough if the rejoin is quick. A system call is a chain of FUSE requests, its change may come seconds after its first look-up,
and it may be queued in the kernel behind another's. So a rejoin first waits for the fence to be recorded, and then goes on refusing changes
until those calls have ended. It counts rounds in which every request was answered, and not time (`fusedev/drain.go`). That needs
no process ids, so it also works for a mount in its own PID namespace. A wait for a lock ends at the fence.

A fixed thousand rounds was too few: with 800 renames queued for one directory over a slow link, 427 crossed the fence
(`cases/fences/queued-calls-cross-no-fence`). So the rounds go on while new callers are being refused. And a thousand rounds that each waited
for every request took up to 100 s under the audit's load, so there are fewer, and most wait only for steps along a path. FUSE gives no exact sign that a call has ended,
and [posix.md](../../../docs/posix.md#writing) says what is still assumed.

## Test

`TestAHeldMountReadsAndRefusesEveryChange`, `TestACallFromBeforeAFenceFailsHoweverSoonTheMountRejoins`, `TestAFenceEndsAWaitForALock`,
`TestAFencedMountIsShownAsHeldUntilItRejoinsOrIsReleased`, `TestADrainOutlastsALongQueueForOneDirectory`,
`TestCallThatWasWalkingItsPathAtTheFenceChangesNothing`, `TestARepeatedRejoinDoesNotStepOverAFence` and `model/rejoin.pml`.
The judge of the simulation and the torture now gives a change the fence of the epoch in which it began.

## Cost

A fenced node writes nothing until somebody lets it in. A rejoin takes half a second or more, and waits for any call that is stuck on a server.
There are two new calls, `Held` and `Release`, and new optional fields. Under a leader of the older version a mount is held and rejoins
just the same, but `status` does not show it and `release` does not reach it.
