# A mount was listed as rejoined too soon

**Found by** an independent test of [the fix for a lost answer to a rejoin](../fences/bug-status-showed-a-held-mount-as-live.md).

**How it showed.** The answer to a rejoining mount's first renewal was lost. It went on refusing changes, while `status` showed it as live.
On an overloaded machine, a mount once gave `EROFS` just after a `release --all` that had counted it. We take that for the same bug, but never saw it again.

**Cause.** The servers took the first renewal for the end of the rejoin. The mount had yet to hear the answer, and after a slow join it drains its calls once more.
Nor was it listed as held between the commit of its new epoch and the leader's note of it.

**Fix.** Renewals say that the mount is held until it has stopped refusing changes. It then renews at once (`Announce` in `lease/lease.go`).
Either that call or its answer may be lost, so until the answer a change is neither refused nor sent: it waits, as on any mount that is cut off.
A mount that refuses changes is thus listed as held, and one that makes them is not.

**Test.** `client`: `TestTheListOfHeldMountsIsTrueWhileARenewalIsUnanswered`, `TestARejoinEndsOnlyOnceTheMountIsNoLongerListedAsHeld`. `lease`: `TestAMountIsListedAsHeldUntilItAnnouncesThoughTheLeaderChanges`.
Case: `status-shows-a-mount-held-when-its-renewal-is-unanswered`. That had to cut the link within 0.4 s of the renewal, so on a busy machine it could hold in spite of the bug. The tests run on virtual time.

**Cost.** One more round trip for each rejoin, and one new field in a renewal. An older mount or leader has the bug.
