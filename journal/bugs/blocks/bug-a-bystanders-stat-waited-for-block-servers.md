# A bystander's stat waited for the block servers

**Found by** an independent test of the mount's fixes.

**How it showed.** On a mount in its own PID namespace, with the block servers paused, anybody's `stat` of a file that was being written there hung
(`cases/stat-needs-no-block-server-own-pid-ns`).

**Cause.** A writer's own `stat` publishes the file, so that its times do not change at `close`. Such a mount sees every caller as thread 0, and took each for the writer.

**Fix.** A caller that the mount cannot see waits for the publication for a second at most.

**Test.** `mount`: `TestAnUnseenCallersStatNeedsNoBlockServer`.

**Cost.** On such a mount, if storing takes over a second, a writer may see the file's times change between its `fstat` and its `close`.
