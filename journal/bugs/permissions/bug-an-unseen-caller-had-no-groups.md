# A caller outside the mount's PID namespace had no supplementary groups

**Found by** pjdfstest, 108 of whose tests of `chown` failed on a mount in its own PID namespace.

**How it showed.** `chgrp` to one of the user's own groups gave `EPERM`, a group's directory was closed to its members, and `chmod` dropped a directory's setgid bit (`cases/supplementary-groups-count-own-pid-ns`).

**Cause.** The servers check permissions again, and the mount read the groups for them in `/proc`, which does not show such a caller.

**Fix.** The kernel has checked the call with the true groups before it asks. If only a member of the inode's group could have passed that check, the mount says that the caller is one (`mount/groups.go`).
Nothing is inferred where the kernel may not have checked, or has gone by an old group: for a file that a create finds, the source of a link, or a regular file's setgid bit.

**Test.** `mount`: `TestSupplementaryGroupsCountOnAMountThatCannotSeeItsCallers`, and the case.

**Cost.** One more reading of attributes when such a caller's groups matter. For those callers, a change of mode or group in the instant after the kernel's check no longer stops the call.
