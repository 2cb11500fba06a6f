# A restart made a read-only container writable, before Linux 6.5

**Found by** a tester, on Debian's 6.1. `b081fdbd` did not have it.

**How it showed.** A container had the mount read-only, with `rslave`. The mount was killed and started again, and the container then overwrote a file. So it was with a read-only bind in `fstab`.

**Cause.** So as never to leave its place bare, a new mount went on top of the dead one where the kernel cannot put it beneath. That propagates to every bind of the dead mount, with the new mount's options.

**Fix.** A new mount reaches what a mount on the bare directory would, on every kernel. Where the parent is shared, it is mounted on the bare directory in a bind of that parent, and the kernel tucks the propagated copy under the dead mount, which then goes. Elsewhere the dead mount is made private first.
To make it private everywhere would have been shorter, but a mount that runs in a container would then never have reached its host again.

**Siblings.** A placeholder is replaced by the same function, so its binds are no longer covered either.

**Test.** `read-only-container-stays-so-after-a-restart`, which the checks run on Linux 6.1.
