# A name was found after another node had renamed it

**Found by** an independent test of the [fix for mounts beneath renamed directories](bug-a-rename-detached-other-mounts.md), which caused it.

**How it showed.** This node renamed a directory that had a mount beneath it, and another renamed it again. The name between was still found here: for 50 ms on a busy machine, and for 2 s where root is squashed (`cases/names/renamed-bearer-leaves-no-stale-name`).

**Cause.** During such a rename the kernel is given the name with a timeout. The look-up that ends that came after the call had returned, and a server could refuse it.

**Fix.** Until the timeout has been ended, the mount holds up every step into the parent. Its own look-up is answered without a server (`mount/submounts.go`).

**Test.** `cmd/paddock`: `TestARenamedDirectoryWithMountsLeavesNoNameBehindWhereRootIsSquashed`.

**Cost.** None now: this was not enough, and [the timeout has since gone](bug-a-late-reply-kept-a-pinned-name.md).
