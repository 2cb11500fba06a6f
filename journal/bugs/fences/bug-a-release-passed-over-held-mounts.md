# A release passed over held mounts

**Found by** an independent test of `paddock release`.

**How it showed.** Four mounts were held, and partition 0's leader was paused. `release --all` let in only some, or none, and exited with 0.

**Cause.** The command waited 1.5 s and then took one listing. A leader knows only of the held mounts that have called it lately, so one that is new, or has just woken, may list none.

**Fix.** The list says how much longer a new leader needs to have heard from them all, and the command waits for that, also when it looks whether they have rejoined.
If the listing was itself slow, the command waits and lists again (`heldMounts` in `cmd/paddock/rejoin.go`). A mount that cannot reach the leader for 3 s still counts as cut off, and is passed over.

**Test.** `lease`: `TestANewLeaderSaysWhenItWillKnowTheHeldMounts`. `cmd/paddock`: `TestAReleaseDoesNotTrustALeaderThatMayNotHaveHeardTheHeldMounts`. Case: `release-of-all-outlasts-a-paused-leader`.

**Cost.** A release takes up to 3 s longer after an election, and makes two more listings, 1.5 s apart, on a slow link. One new field in the list of epochs. A new leader of an older release does not send it, and has the bug.
