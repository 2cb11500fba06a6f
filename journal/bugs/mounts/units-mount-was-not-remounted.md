# The unit's mount could not be remounted, and held up logins

**Found by** an independent reading of the units.

**How it showed.** `mount -o remount,ro` said "unknown command". By reading, a node that booted without its servers offered no login, and a stop killed the guard first.

**Cause.** mount.fuse runs `paddock SOURCE DIR -o ...`. The unit came before `remote-fs.target`, which logins follow, and had the default `KillMode`.

**Fix.** That command line is taken for a remount. The unit is not ordered before the target, and has `KillMode=mixed`.

**Test.** `unit-mount-can-be-remounted`. `TestTheMountsUnitHoldsUpNoLoginAndSparesTheGuard` reads the settings. The unit has not been run under systemd.

**Cost.** A service that relied on `After=remote-fs.target` must name the unit.
