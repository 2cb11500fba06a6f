# One write intent

## The problem

A shell ignores what `close` returns. So when a mount died between `echo new >tmp` and its close, another node's `mv tmp current` replaced a good file with an empty one.
At `0d7faa3` two protocols guarded against that, in seven files: a *maker*, which a create or an open stored, and a *loss*, which a mount reported afterwards, even after its fence.
The mount also kept a judge of its own. Seven listed cases failed, and an independent check found five more ways for half a file to replace a whole one. Nearly all had one cause:
some publication, made for another reason, said that the writer had finished.

## The decision

**A file has one list of intents. A write returns unpublished only while its file has an intent of the mount's epoch.**

| Step | What happens to the intent |
|---|---|
| A create or a truncation | It is stored in the same commit, with a row under its epoch. |
| Any other first write | The write waits for one commit. |
| Each open file that wrote is closed, or the file is synced | It is removed, usually by that publication. |
| The mount drops writes | The mount reports the loss, and only then removes the intent that says it is writing. |
| The epoch is fenced | The fence breaks what is left, and lists each file in the directories above it. The fenced mount stores nothing. |
| The file is emptied or removed | Broken intents go. |

Only the servers judge a rename or a link (`fs/namespace/intent_names.go`). While nobody has written the file since, it never replaces another.
If it is known to lack bytes and a writer may not have heard, it takes no name at all, nor does a directory above it. Otherwise one name is refused.

## What was wrong with the first version

`825fe65b` had the rule about writes, and kept one flag for the whole mount that said "finished". Cases showed the first five faults, and reading the rest.

- `SIGTERM` and `syncfs` set that flag for every file.
- So did any writer's close: another program's append, or a child's exit.
- A refusal removed the mark, so a second `mv` succeeded, and `shutil.move` copied the file instead.
- A directory above the file could be renamed.
- The close of an empty file told the servers nothing until its release.
- Another node's truncation removed the mark of a living writer, which went on relying on it.
- A failed draft could remove the mark of the draft that had followed it.
- `O_TRUNC` stored nothing, so a file that had been emptied and not yet written passed for finished.
- A read-only credential could store a mark.

## Options

**Which close ends it.** FUSE sends FLUSH for each close, and RELEASE only after the last has returned.

| Option | Result |
|---|---|
| RELEASE alone | Exact about the writer, but a death just after `close` refuses a whole file: 6 of 10 empty markers at `0d7faa3`. |
| Every FLUSH | A child's exit, or a shell's inner redirection, unmarks the file for as long as the task then computes. |
| FLUSH, and a timer that stores it again if no RELEASE comes | Not built. A loop of short children would leave it unmarked much of the time, and pay two commits a child. |
| A look at the closer's descriptors at every close | What `0d7faa3` did. Every close pays, and it gave up beyond 256 descriptors. |
| **FLUSH if the opener's process closes its last descriptor, and otherwise RELEASE** | Chosen. The look is left out for a first close after a write. A shell's first close comes before its writes, so it is always looked at. |

**`syncfs`.** With no `syncfs` ending an intent, 26 of the 168 files of `finished-file-is-moved` were refused, and `synced-file-is-moved-after-a-chmod` failed. With every one ending all,
`early-syncfs-does-not-vouch-for-another-tasks-file` failed. They seemed to contradict each other, and do not: a `syncfs` by the thread that opened a file is that file's own sync. Nobody else's counts.

**A second try.** To refuse once protects nothing from a retry loop. To refuse for ever keeps a dead task's log, and every directory above it, from being put away.
So the rename that destroys a version is always refused, and one to a free name once. A file that was in fact whole can be copied, and the copy moved.

**A copy in place of the move.** To refuse every open would hide a dead task's log. Only the thread that was refused the name is refused its next open of that file or directory.

**Directories.** `killed-mounts-empty-frame-takes-no-final-name` demands a refusal that `failed-task-of-a-fenced-node-blocks-no-rerun` forbade. One error is better than half a file, so the second now allows one,
for all the files beneath. To list each new file in all its directories would make every create span partitions, so the fence does it.

**Another node's truncation.** To keep a writer's intent through it would refuse every rerun that begins before the dead node's fence. So it counts while the file is still empty, and not once
another node has written it afresh. That file is whole if the dead node's writes are taken to have come first.

## What it costs

Calls that change something, for 20 files each, counted by the mount's metrics:

| Work | `0d7faa3` | Now |
|---|---|---|
| Create, write and close; `cp`; `echo >`; an append | 40 | 40 |
| Overwrite with `O_TRUNC` | 60 | 40 |
| `touch` of a new file | 60 | 60, and the close waits for the last |
| Five writes, each with an `fsync` | 120 | 200 |

A create puts one more row, and its close deletes it. A plain close by the opening thread reads nothing in `/proc`. A fence takes one more transaction for each 64 files that were being written.
To rename a file that another node is writing waits for that node's next renewals, or its fence. Nothing was timed.

The code did not shrink as the design review hoped. The mount's own judge, its second queue and one call went. The fence's step, the check of fsck and the rules about closes came.

## What is left

| Hole | Case |
|---|---|
| A directory that is renamed between a mount's death and its fence is not refused. | `killed-mounts-directory-waits-for-the-fence` |
| Stores to a map store no intent. They are covered only from a create, truncation or write of that open file until its close. | `killed-mounts-file-replaces-nothing-after-stores-alone` |
| If an opener's first close is of a copy, and follows a write, the file is unmarked until the next write. So it is after an opener's last close while a child keeps the file. No accepted write is lost. | `killed-mounts-file-replaces-nothing-after-a-closed-copy` |
| A file that a living node is writing can be renamed, as POSIX demands, and that node may then die. A loss that its mount cannot yet report is not seen elsewhere. | |
| If a mount dies between a close that was not plainly the last and its RELEASE, a whole file is refused. | |
| A directory forgets rows for files that have gone only when it is renamed, or two at each new row. | |

## The errors after a rejoin

The README listed an `EROFS` from an `open` and a `rename`, seconds after a rejoin, and an `ESTALE` from writing a contended name. Neither had been traced.

Thirteen processes that opened, wrote, renamed and unlinked made 153,341 successful calls across 25 fences and rejoins. No call that began after a rejoin got `EROFS`.
One `open` with `O_CREAT`, of a name that another node kept removing, got `ESTALE`. That fits a create that loses two races in a row, but was not traced. No `write` got it.

Reading `proc/census.go` gave a cause for the first. `/proc` does not say whether a thread that waits for a core is in a system call, so until it has run for 5 ms its next call counts as old.
`starved-task-writes-after-a-rejoin` forces that: 7 of 8 opens failed 4 s after the rejoin, and none at the usual priority. Whether the recorded errors had this cause is unknown. It is a false error, with no loss, and is not mended.
