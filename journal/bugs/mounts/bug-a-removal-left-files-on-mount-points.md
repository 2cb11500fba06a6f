# `block remove` left files on bare mount points alone

**Found by** reading the fix for [old block disks](../blocks/bug-old-block-disks-took-the-only-copies.md).

**How it showed.** Two block servers ran without their disks, and the third was stopped and removed. The command succeeded, so its disk could be thrown away. The newest files then lay only under the mount points.

**Cause.** Only dropping a copy asked whether the others were sure to stay, and a server that is down drops nothing.

**Fix.** An arena goes on missing a lost server while all its listed copies are on stand-ins. A rebuild beside stand-ins also prefers any disk that is not one.

**Test.** `sim`: `TestAServerIsNotForgottenWhileOnlyMountPointsHaveItsCopies`.

**Cost.** Such a removal waits until one of the disks is mounted, or for `--force`.
