# A cut-off node showed old bytes among many maps

**Found by** a tester, a model.

**How it showed.** A node with 60,000 mapped inputs was cut off. For up to 4.8 s after another node's close had returned, its maps gave the old bytes.

**Cause.** At a lapse the mount began a full recall for every file, about 10,000 a second, and its sweeps queued behind those goroutines. Nothing bounded what it held.

**Fix.** Each row of the guard's table has the time at which the delegation lapses, and the guard drops the pages then, whether the mount runs or not. That is one notice for each file, in another process. The mount's own sweep is gone.
It begins early if the work would outlast the servers' margin, and the mount gives back delegations beyond what can be dropped even so. See [the decision](../../decisions/guard.md#one-pass-and-no-kill).

**Tests.** `guard`: `TestAMountThatRunsKeepsItsPagesUntilTheyAreLost`. `mount`: `TestTheLargestAndOldestFilesAreShedUntilTheRestCanBeDroppedInTime`. Case: `cut-off-mount-shows-no-old-map-among-many`.

**Cost.** A node whose maps pass the bound loads them again and again. With the default lease that takes 22 GiB of one file, or 90 GiB on four cores.
