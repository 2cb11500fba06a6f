# The place of a mount that waited for its servers was a local directory

**Found by** a reviewer and a tester, both models.

**How it showed.** While a restarted mount waited for its servers, and at a boot under either of the manual's recipes, tasks made their directories on the local disk and synced frames there with success.

**Cause.** The check of the mount point also cleared it, before the join. At a boot nothing was there: `RequiresMountsFor=` does nothing for a service, and the line in fstab gave up after 15 s.

**Fix.** See [the decision](../../decisions/a-mounts-life.md). The dead mount stays until the new one is exchanged for it. A placeholder makes calls wait where there is none.

A killed mount whose guard was killed too could hang its successor's `statfs`. That now waits 5 s, and aborts the connection if the last process's note shows that it has ended.
`mount-starts-after-both-its-processes-are-killed` shows it on Linux 6.1, and not on 7.3. systemd starts no successor until the old process has gone, so under the unit this still needs `umount -f`.

**Tests.** `TestEachEndOfAMountLeavesNoOldMapNoBarePlaceAndTheSameHold`, `TestCallsWaitAtTheMountPointUntilTheServersHaveCome`, `TestTheMountsUnitKeepsItsPlaceAndItsHold`,
and the cases `restarting-mount-leaves-no-bare-directory`, `task-that-requires-the-mount-waits-for-it` and `unit-keeps-its-place-and-its-hold`. The last two boot systemd 252 on Linux 6.1.

**What remains.** With a line in fstab, a service that has neither `RequiresMountsFor=` nor `After=` can still run before the mount. A placeholder at that time would make systemd take the line for mounted.
