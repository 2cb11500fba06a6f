# A rejoin blamed idle and new tasks

**Found by** an independent test of what the manual admitted.

**How it showed.** On a mount that may not trace its callers, a task got `EROFS` seconds after a rejoin, though it had never used the mount, or had not yet been started.

**Cause.** A sleeping thread is suspected of an old call if another FUSE mount may be holding it up. Nothing ended that suspicion, not even the thread's death.

**Fix.** A suspect is known by its time of birth too. One that has not run by the time the other mounts owe nothing was not waiting for them, and is cleared.

**Test.** `proc`: `TestASuspectIsNotMistakenForALaterThreadOfItsNumber`, `TestAThreadThatSleepsThroughAnotherMountsAnswersIsInNoOldCall`. Case: `new-task-with-an-old-number-may-write-without-ptrace`. `idle-task-writes-after-a-rejoin-without-ptrace` still failed twice, on a machine with other busy FUSE mounts.

**Cost.** Ten looks a second at the other mounts, until they have answered.
