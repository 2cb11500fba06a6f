# A change that was given up took effect later

## Found by

A review, which left it as a known edge, and then independent tests of locks and leases, which showed what it does.

## How it showed

- A task was killed while its `flock` waited on a stalled link. The file stayed locked by nobody for as long as the mount lived.
- A signal ended an unlock, and the task locked again. The old unlock then landed, and another node was granted the same lock.
- A lock's holder was killed while its `rename` waited for a paused reader's cache. The name changed under the next holder.
- In the same way an unlink, a truncation or a rename could undo what the task's rerun had confirmed, on any node.

## Cause

When a signal or the patience ended a call, the mount forgot it. The request stayed in the network or at its server.
Receipts order calls only within one slot, and the slot was free again at once.

## Fix

All in `lease.Change`, through which every change goes.

- A call that is given up keeps its slot and is *withdrawn*. The server answers with the call's receipt, or stores one that shuts it out.
  The caller waits half a second for that, and is told of success if the call had been made.
- A withdrawal cannot pass a stalled link, and a killed task must end all the same. So each attempt carries its time of sending by
  the server's clock, and is refused if it took over 0.4 s to arrive. The mount then reads that clock, doubles the allowance, and sends it again.
- A withdrawal that is not answered goes on in the background. The mount's later changes in that partition wait for it, and so does the
  unlock of any lock that was asked for before the change began. An unlock that is given up goes on, and keeps its locker's turn.

That left a change that has arrived in time and waits at its server when the link stalls. [It was fixed later](../writes/bug-a-failed-change-went-on-waiting-at-its-server.md).

## Test

`internal/client/givenup_test.go` and `internal/lease/change_test.go`. The cases `retaken-lock-excludes`,
`killed-locker-leaves-no-lock` and `killed-holder-changes-nothing-later`.

## Cost

- A signal ends a waiting change up to 0.5 s later than it did, or later still for 10 s after a link has been slow.
- A change that is slow to arrive costs two more round trips. An unlock can wait for a partition other than its file's.
- A truncation or a punch of many steps that is withdrawn stops between two of them.
- Protocol: `CallID` has three more fields, and there is a new call, `Clock`. An older server ignores the fields, so
  it completes a withdrawn change where a newer one drops it. The mount still waits for that outcome. No format has changed.
