# A slow link hid a fence from a rejoin

**Found by** an independent test of [the fix for waiting rejoins](bug-a-waiting-rejoin-undid-a-fence.md).

**How it showed.** A mount's link took 0.9 s each way. A fence began 0.5 s after `paddock rejoin`, and the mount was let in all the same.

**Cause.** The mount knows the age of the rejoin, and the leader that of the fence. The leader's figure is of some moment in a round trip, and the mount cannot tell which.
So a fence just before the rejoin and one just after it give the same answers, and the mount took both for the earlier.

**Fix.** A rejoin or release is refused if the fence may have followed it by 50 ms or more, once no quicker round trip has settled that in 8 s (`PardonAsOf` in `lease/lease.go`).
Alone, that would also refuse the usual order, a fence and then at once a rejoin. So mounts report how long their calls take, and `paddock fence` waits that long before it returns, as in a commit wait.
The wait only spares refusals: nothing is safe because of it. Taking the middle of the round trip was weighed, but errs on a link that is slower in one direction.
If the link has only just become slow, the leader's time in the mount's [last few renewals](bug-a-link-that-turned-slow-refused-a-rejoin.md) shows how late an answer is, and settles the doubt.

**Not covered.** That last step errs, as before, if the leader's clock has since fallen behind by less than one round trip.

**Test.** `lease`: `TestAFenceOverrulesAWordToRejoinThatIsOnASlowLink`, `TestAWordOnASlowLinkCountsOnceTheFenceHasWaitedARoundTrip`, `TestALinkThatSlowsOnlyAfterAFenceHidesNoOrder`.
Cases: `fence-outlasts-a-rejoin-on-a-slow-link`, `rejoin-follows-a-fence-on-a-slow-link`.

**Cost.** `paddock fence` returns one of the mount's round trips after the fence is recorded, 3 s at most. One new field in a join, a renewal, `Held` and the reply to `Fence`, which older programs ignore.
On a slow link, a rejoin straight after a fence is refused, and must be run again, if the leader did not know the round trip: it is new, or older, or the mount has yet to hear of an earlier fence. So is a release from a host whose own link is the slow one.
An older mount or `paddock release` has the bug.
