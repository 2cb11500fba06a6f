# A restart dropped the mounts inside, and left their paths bare

**Found by** a tester, a model, with `restart-keeps-what-is-mounted-inside`.

**How it showed.** A second filesystem, a local disk or a bind was mounted on a directory of a mount, which died and was started again. What was mounted inside was gone, and saves to that path succeeded in the outer filesystem.

**Cause.** The kernel detaches a mount together with all that is on it. Linux 6.1 does so even sooner, at the first look-up of that name that fails.

**Fix.** The next mount covers each such path with a dead placeholder, which gives `ENOTCONN` (`mount/place_inside.go`). It learns the paths from the kernel's table, and from a note that the last process kept, at most a second behind.
Until the placeholders are on it lends no attributes, and gives every other caller `ENOTCONN` at its check of the top directory, as the dead mount did.
A first form kept them waiting there. A tester saw that `setxattr` makes that check under the directory's lock, which the mount's own look-ups need.

To move the inner mounts would be better, but no path leads to them through a dead FUSE mount. The old process could keep descriptors of them for its guard, but they could then never be unmounted.

**Test.** `TestARestartLeavesNoPathOfAnInnerMountBare` has a directory, a file, each way to end, and a caller that never rests. `restart-serves-beside-a-touch-of-the-top` shows the first form's hang. The first case holds on Linux 6.1 too, where the table had lost the inner mount and only the note had it.

**What is left.** The inner mount must be made again by hand. A Paddock mount inside takes this for an unmount, so its unit does not start it again. Mounts in other namespaces are not covered.
A tester found three more paths that stay bare (`restart-bars-every-inner-path`): below a directory that squashed root may not search, and below one that another node renamed, before the death or after it. The note would need inodes, and the mount's own walk a right to pass. Neither was tried.
A fourth, inside a second Paddock mount that was itself inside, is mended: the note now counts whenever the place was not bare.
On older kernels a mount that was made in the last second can be missed. On any, one that was removed in the last second before a crash gets a placeholder.
