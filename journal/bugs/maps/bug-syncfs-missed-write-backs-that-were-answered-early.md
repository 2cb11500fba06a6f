# `syncfs` missed write-backs that had been answered early

**Found by** a tester, a model, in [the fix for write-backs that waited for room](bug-write-backs-that-waited-for-room-kept-old-pages.md). No release had it.

**How it showed.** A program stored to 40 MiB of a map, and the servers were paused for two leases. `syncfs` succeeded, the mount was killed, and stores were missing. A mount that got `SIGTERM` instead exited with 0 without them.

**Cause.** A write-back that has been answered early is in neither the kernel's dirty pages nor the file's draft. Both calls looked only at those two.

**Fix.** Whatever takes a file's stores also waits for such write-backs (`AwaitAnswered` in `mount/vfs/stores.go`, `8d7a654f`).

**Tests.** `syncfs-in-an-outage-keeps-many-stores`, and `TestAMountThatGetsNoAnswerDropsDirtyPagesAndKeepsTheirStores`.
