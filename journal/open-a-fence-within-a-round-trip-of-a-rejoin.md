# A fence within a round trip of a rejoin

**Found by** an independent test of [the fix for waiting rejoins](bug-a-waiting-rejoin-undid-a-fence.md). Case: `fence-outlasts-a-rejoin-on-a-slow-link`.

A mount's link takes 0.9 s each way. A fence begins 0.5 s after `paddock rejoin`, and the mount is let in all the same.

The mount knows the age of the rejoin, and the leader that of the fence. The leader's figure is of some moment in a round trip, and the mount cannot tell which.
So within one round trip, a fence just before the rejoin and one just after it can give the same answers. No fix was built. Two were weighed:

- **Refuse in doubt.** That is safe, but on a slow link or a busy node it also refuses the usual order, a fence and then at once a rejoin.
- **Take the middle of the round trip.** That mends this case, and still errs both ways on a link that is slower in one direction.
