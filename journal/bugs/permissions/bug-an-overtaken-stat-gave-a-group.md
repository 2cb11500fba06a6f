# An overtaken stat let an owner give a file back to its old group

**Found by** an independent test of the mount.

**How it showed.** Root on another node took a user's file out of a group that the user was not in. On a mount in its own PID namespace the user called `fstat` beside a write, and a second later gave the group back.

**Cause.** The kernel lets an owner name the group that it holds for the file, and any other only for a member. The mount infers membership from that. But the kernel ignores attributes that a write has overtaken, so it kept the old group while `toldGroups` had the new.

**Fix.** Once a node's group has changed in a reply that held no lock, a change to another group has a visitor read the one that the kernel holds (`keepsGroup`). If that is the one asked for, the answer is `ESTALE`, on which a call by name is judged again.

**What is left.** The visitor needs `CAP_DAC_READ_SEARCH` (`overtaken-stat-gives-no-group-without-handles-own-pid-ns`). And a later `stat` can bring the kernel the new group between its check and the look. To refuse whenever a `stat` is that recent would fail a member's `fchown`, so we did not.

**Test.** `TestAGroupThatTheKernelHasKeptProvesNoMembership`, and `cases/overtaken-stat-gives-no-group-own-pid-ns`.

**Cost.** Only on a mount that cannot see its caller, and for a file whose group another node has changed: a change of group takes a visit, and a member's `fchown` to a group that the kernel has kept gives `ESTALE` until a `stat`.
