# Another user's long synced appends were torn

**Found by** an independent check of recorded calls, before the fixes were released.

**How it showed.** On a mount without `CAP_SYS_RESOURCE`, 98 of 100 synced appends of 1.2 MB by an ordinary user had another node's records inside them.

**Cause.** To see whether a call goes on, the mount asked `prlimit` for the caller's limit on the size of files. That was refused, which counted as a limit of zero, so each part was published alone.

**Fix.** It reads `/proc/PID/limits`, which anybody may.

**Test.** `mount/proc`: `TestAnotherUsersLimitOnFilesIsSeen`. Case: `whole-synced-append-of-another-user`.

**Cost.** None.
