# Open: after a rejoin, an idle untraced task can have one change refused

**Closed in format 6,** since [every mount now needs root](../../decisions/root-mounts.md).

`cases/fences/idle-task-writes-beside-a-hung-mount-without-ptrace`. It takes another FUSE mount, in the task's namespace, that owes some answer from before the rejoin until the task wakes.
`idle-task-writes-after-a-rejoin-without-ptrace` held in 7 runs of 7. It [has failed](../writes/bug-a-rejoin-blamed-idle-and-new-tasks.md) on a machine with other busy mounts, which would meet that condition.

An independent check found the argument below sound only where `/proc/PID/wchan` cannot be read. Yama leaves that readable for the mount's own user, and [more of those tasks are now spared](bug-a-rejoin-blamed-tasks-that-waited-for-a-pipe.md).

**No cure for the rest.** Such a thread may be asleep in that other mount, on its way along a path to this one, in a call from before the fence. If it is another user's, or has capabilities that the mount lacks, `/proc` shows neither its call nor where it sleeps, and the other mount shows only how many answers it owes.

The commit "Attempt: suspect no thread that looks idle" let the task write, and the next reverts it. A call from before the fence then removed another node's frame (`held-up-call-crosses-no-fence-without-ptrace`).

So the refusal stays. It is `EROFS`, changes nothing, and the call can be made again. To refuse the rejoin instead would leave the whole node read-only for as long as any other mount hangs.
