# The top directory's new owner could not chmod it

**Found by** an independent test of names and permissions.

**How it showed.** One node gave the top directory to a user. On another, that user's `chmod` and `utimes` of it gave `EPERM`, until somebody there had called `stat`.

**Cause.** The kernel judges those by the owner that it holds, and the path to the top makes no request. A `stat` after each recall [came too early](../locks/open-what-the-kernel-decides-unasked.md).

**Fix.** Every mount holds the root, and the servers already have a way to hear from every mount: the census of open files. A change of the root's owner now ends with one, and each mount has its kernel `stat` the root before it answers (`meta/owner.go`, `lease/owner.go`).

**Test.** `client`: `TestAChownOfTheRootWaitsUntilLiveMountsKnowOfIt`. Case: `new-owner-can-chmod-the-top-directory`.

**Cost.** That `chown` takes two renewals, or a lease beside a dead node. Its own kernel keeps the top directory locked meanwhile.

That is `chown-of-the-top-stalls-nobody`, which is open. We looked for a place to wait outside the lock, and built nothing. The `SETATTR` is the call's only request, even when `ESTALE` has it tried again, and the kernel holds the lock throughout.
To excuse a silent mount early would bring the `EPERM` back for one that is only slow. Hails would shorten the wait for living mounts, but not the lease that the case measures.
