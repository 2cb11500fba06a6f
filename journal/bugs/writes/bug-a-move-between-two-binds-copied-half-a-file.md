# A move between two binds copied half a file into place

**Found by** a tester, a model, with plain binds and with bubblewrap.

**How it showed.** `echo v042 >/work/tmp && mv /work/tmp /show/current` exited with 0 and left `current` empty, after an outage had dropped the bytes.

**Cause.** The kernel gives `EXDEV` for a rename between two mounts without a request. `mv` then unlinks the target, and copies. Python and Perl open the source, and empty the target.

**Fix.** The step that destroys the good version always reaches the mount, and so does the `stat` of the source that comes before it, since a file that may lack bytes is no longer lent to the kernel.
That step fails if the thread could have reached the two directories through different mounts, and the servers would have refused the rename (`mount/name_copies.go`).
The question is a rename of the source onto itself, which a server of level 1 takes for one that changes nothing. It waits for a dead writer's fence, as a real one does.

`mv --backup` renames the target away instead, which a second tester found. A rename that adds a suffix within a directory is now checked as an unlink is (`move-with-a-backup-between-two-binds-keeps-a-version`).
To check every rename would fail a monitor that looks at an output and then replaces its own report.

**Considered and not built.**

| Option | Why not |
|---|---|
| Fail the rename's own check of the source's directory | It is exact, and would cover free names and directories too. But that check is heard only while the directory is not lent, and each would need a look in `/proc`. No directory above a file that any node is writing could be lent. |
| Refuse the open of the source | `mv` has removed the target by then. |
| Refuse only a program called `mv` | Python, Perl and others move in the same way. |

**Test.** `TestAMountLearnsWhetherAFileCouldReplaceAnother` and `TestTwoDirectoriesCrossNoMountsOnlyIfOneAloneHasBoth`. Cases: `move-between-two-binds-keeps-a-version` and `no-program-moves-half-a-file-between-binds`.

**Cost.** A plain create, write and close pay nothing. A look-up of a file that is being written reads the caller's system call. Such a file, or an incomplete one, is not lent to the kernel.
A program that makes the same requests as such a move gets the same `EIO`: `cp` of an incomplete file onto an existing one through another bind, or a `stat` of one that is followed by an unlink through another bind. That is an error, and loses nothing.

**The false error.** At first an unlink failed if the thread *could* have crossed mounts, as on any machine with a bind beside the whole filesystem. The mount now follows the paths of the `stat` and of the unlink, and spares one that is seen to stay in the same mount (`cleaner-beside-a-bind-passes-an-incomplete-file`).
It cannot be made exact. `mv` tries its rename before it looks at either file, and that makes no request while the directories are lent. Its `stat` and its unlink are then those of a cleaner that uses two binds.

**What is left.** Each of these makes the same requests as a copy that the manual allows.

- A move to a free name between two binds, of a file or of a directory, is not refused. It replaces nothing.
- A mover that never calls `stat` on its source by name, or that uses another thread or another file in between, is not noticed. We know of none.
