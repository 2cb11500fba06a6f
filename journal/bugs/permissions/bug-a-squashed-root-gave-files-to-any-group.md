# A squashed root gave its files to any group

**Found by** an independent test of the mount, aimed at [the fix for an unseen caller's groups](bug-an-unseen-caller-had-no-groups.md), which caused it.

**How it showed.** On a mount in its own PID namespace, a squashed root could `chgrp` its files to any group, and set the setgid bit of a directory of a group that it was not in.

**Cause.** The mount took the kernel's consent to those changes as proof that the caller was in the group. The kernel lets root make them regardless.

**Fix.** `mount/groups.go` infers no group for root. A user other than root who holds the same capabilities still cannot be told from a member.

**Test.** `internal/mount`: `TestASquashedRootIsInNoGroupOnAMountThatCannotSeeItsCallers`. Case: `squashed-root-gives-no-group-own-pid-ns`.

**Cost.** An unseen, squashed root's true supplementary groups do not count.
