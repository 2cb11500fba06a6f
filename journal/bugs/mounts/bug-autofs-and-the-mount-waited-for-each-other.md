# autofs and the mount waited for each other

## Found by

An independent test of the connectors.

## How it showed

With `x-systemd.automount` or a map of automount(8), `mount.paddock` never returned, and nor did the task that had touched the path.

## Cause

While a trigger is pending, autofs lets only its daemon's process group reach the mount point. The helper started the mount in a session of its own.

## Fix

The mount starts in the helper's group, and leaves it once it has mounted, before it says that it is ready (`cmd/paddock/fstab.go`).

## Test

`TestTheMountHelpersProcessLeavesItsGroupOnlyOnceMounted`, and `cases/mounts/automount-works` under Linux 6.1.

## Cost

None. A Ctrl-C of `mount` now reaches a mount that is still starting, which the helper killed anyway.
