# Under Yama, a rejoin blamed tasks that waited for a pipe or a child

**Found by** an independent check of [the argument that there is no cure](open-an-idle-task-beside-a-hung-mount.md).

**How it showed.** Beside another mount that hung, a task that had slept through a rejoin got `EROFS` once.

**Cause.** Yama hides a task's call from its own user, but not where it sleeps. The mount knew only futexes, epoll and `nanosleep` for idle places.

**Fix.** So are a read of a pipe and a wait for a child (`proc/census.go`). A task that sleeps elsewhere, as in `poll` or on a terminal, is still suspected.

**Test.** `TestAThreadThatWaitsForAPipeOrAChildIsIdle`. In a Linux 6.1 guest with Yama on, and a task with no more capabilities than the mount, `idle-task-writes-beside-a-hung-mount-without-ptrace` failed before and held after.

**Cost.** None.
