# Another node overwrote a running program

**Found by** an independent test of what the manual admitted.

**How it showed.** `cp` over a program that another node was running exited with 0, and that program went on with the new version's data.

**Cause.** Only the kernel that ran it knew.

**Fix.** A refusal, as on a local disk. A mount stores a row for each file that it has open to execute, and the servers give `ETXTBSY` to an open for writing, and to a truncation by name (`client/programs.go`).
To keep the old pages instead would show them to every reader on that node.

The servers do not know who has a file open for writing, so they cannot refuse the `exec` that comes second. To refuse that writer's bytes would lose them.

**Test.** `client`: `TestNoMountMayOverwriteAProgramWhileAnotherRunsIt`. Case: `running-program-survives-an-overwrite`.

**Cost.** A commit when a node starts a program that it is not running yet, and one after the last has ended. One more scan for each open for writing. A dead node's programs cannot be overwritten for a lease.
