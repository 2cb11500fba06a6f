# One write intent

## The problem

A shell ignores what `close` returns. So when a mount died between `echo new >tmp` and its close, another node's `mv tmp current` replaced a good file with an empty one.
At `0d7faa3` two protocols guarded against that, in seven files: a *maker*, which a create or an open stored, and a *loss*, which a mount reported afterwards, even after its fence.
The mount also kept a judge of its own. Seven listed cases failed, and an independent check found five more ways for half a file to replace a whole one. Nearly all had one cause:
some publication, made for another reason, said that the writer had finished.

## The decision

**A file has one list of intents. A write returns unpublished, and the kernel gets a page that can be stored to, only while the file has an intent of the mount's epoch.**

| Step | What happens to the intent |
|---|---|
| A create or a truncation | It is stored in the same commit, with a row under its epoch. |
| Any other first write, or first page that can be stored to | The call waits for one commit. |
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
| FLUSH if the opener's process closes its last descriptor, with no look at a first close after a write | The second version. The close of a copy unmarked the file, and so did the opener's last close while a child kept it, as after Python's `Popen(stdout=f)`. |
| The same, with a look at the opener's descendants | Not built. It misses an orphan, and a farm's agent has many old children that cannot have the file. |
| **FLUSH if neither the opener's process nor any that was born since the open can write the file, and otherwise RELEASE** | Chosen. A look that fails, meets over 256 descriptors in a process, or takes over a second leaves it to RELEASE. That costs a commit, and at worst an error. |

The kernel's last process number is read at the open and at the close. If at most 256 were given out, within a second, each is tried. Otherwise all of `/proc` is listed, and filtered by time of birth.
That takes it that the numbers do not go full circle in a second. Debian 12 and RHEL 9 have four million.

**`syncfs`.** None ends an intent. The second version took a `syncfs` by the thread that had opened a file for that file's own sync, because two cases moved such a file after a death.
But a `syncfs` names no file. A task that calls it for a checkpoint, with the head of a frame written, vouched for the frame: `open-copy-keeps-a-file-unfinished` has that.
A file that was synced only so, and never closed, is now refused, and those two cases no longer demand its move.

**Stores.** A store makes no request, but the load of its page does. So the intent is stored before the kernel gets a page that could be stored to, and lasts until the close or sync of a writer that has no map left.
The servers' own record of a mapped delegation was not used: it ends with each recall, while the task goes on storing, and no fence finds a file by it.
From Linux 6.6 an `mmap` drops the file's pages, so only a map has to pay. Before that, `read` fills the same pages, so any read through a descriptor with `O_RDWR` counts, as does such an open of a file that has pages.
A task that only read the file so, and died with it open, leaves it refused. That is an error in place of half a file.

**A second try.** To refuse once protects nothing from a retry loop. To refuse for ever keeps a dead task's log, and every directory above it, from being put away.
So the rename that destroys a version is always refused, and one to a free name once. A file that was in fact whole can be copied, and the copy moved.

**A copy in place of the move.** To refuse every open would hide a dead task's log. Only the thread that was refused the name is refused [the first step of a copy](what-a-refused-move-bars.md).

**Directories.** `killed-mounts-empty-frame-takes-no-final-name` demands a refusal that `failed-task-of-a-fenced-node-blocks-no-rerun` forbade. One error is better than half a file, so the second now allows one,
for all the files beneath. To list each new file in all its directories would make every create span partitions, so the fence does it.

**A directory before the fence.** Its rename asks the keeper of leases which mounts are silent: their connection has closed, a renewal is half a period late, or their fence is under way.
If none is, it goes on. Otherwise it follows each file that those are writing up to the root, and waits for any mount that has one beneath it, until that is heard from or fenced.

| Option | Result |
|---|---|
| Walk the tree | Not built. The rename would cost what is stored. |
| Follow every file that any mount is writing, and hear from each writer beneath | Not built. It is exact, but each rename would cost the whole farm's open files, need every partition, and wait about 2 s for a living writer. |
| **Follow only the files of silent mounts** | Chosen. A killed mount is silent as soon as its kernel closes its connections. A node that loses power is not, for up to a sixth of a lease. |

The last is a choice, and no proof. A rename in that time ends as one just before the death would have.
The rename of a directory now needs the control partition, and every partition while some mount is silent.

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

A create puts one more row, and its close deletes it. A fence takes one more transaction for each 64 files that were being written.
An open for writing reads one number in `/proc`. A plain close reads it again, makes one `statx` for each descriptor of its process and of younger ones, and with `O_RDWR` reads their maps.
If the file was open for over a second, it also needs each process's `stat`. Closes share that listing for a second, since at first a task that ended with 300 open files read it 300 times. None of that is a call to a server.
A map of a file that was not otherwise written takes one more commit, and its close another if nothing is left to publish: 300 calls against 200 for 50 files with Python's `mmap`.
A create, write and close with `O_WRONLY` or `O_RDWR`, `echo >` and `cp` still made 100 calls for 50 files, on a busy machine. The rename of a directory takes one more call between servers.
To rename a file that another node is writing waits for that node's next renewals, or its fence. Nothing was timed.

The code did not shrink as the design review hoped. The mount's own judge, its second queue and one call went. The fence's step, the check of fsck and the rules about closes came.

## The third version: no guess

The second version left three ways for half a file to take a final name. Each was a guess that chose between a right answer and a wrong one. The tables above are of that version.

| Guess | Now | Cost |
|---|---|---|
| A close is the last if `/proc` shows no copy. A descriptor in a socket, an older process or an io_uring is not seen, and nothing shows a file's count of references. | Only RELEASE or a sync ends an intent. The look is deleted, with `proc/writers.go`. | A mount that dies within a commit of a last close leaves a whole file refused: `closed-empty-file-is-moved` fails again, 5 of 5. The two cannot be told apart, and an error is the better of them. |
| A sync ends it if the opener has no map. | No sync ends it while a handle is open that could store without a request. | A file that was mapped, unmapped and synced, and is still open when its node dies, is refused. Before Linux 6.6, any that is open `O_RDWR`. |
| A mount lives if its connection is open and no renewal is late. | Each writer beneath the directory must answer after the rename came. | One call to the leader of each directory of a small tree. A large one hails every mount. |

To wait for renewals would have made every such rename take 2 s. So a mount leaves one call with the keeper of leases, and the answer to that is a *hail* (`lease/hail.go`).
The rename of a file that another node is writing gains too: one round trip, for 2 s.

A tree of at most 64 directories is searched, each at its leader. For any other every mount is hailed, and only the files of those that have not answered in 50 ms are followed to the root, as before.
Both timers choose between two exact ways. To follow every open file of the farm was rejected: it costs a few calls between servers for each.

## What is left

| Hole | Case |
|---|---|
| A file that a living node is writing can be renamed, as POSIX demands, and that node may then die. A loss that its mount cannot yet report is not seen elsewhere. | |
| If a mount dies between a last close and the commit that follows its RELEASE, [about 10 ms later](fewer-calls.md), a whole file is refused. | `closed-empty-file-is-moved` |
| A directory forgets rows for files that have gone only when it is renamed, or two at each new row. | |

A second reader, a model, agrees about `closed-empty-file-is-moved`. The kernel sends a last `RELEASE` without waiting for its answer, so nothing that is done then can precede the close's return, and the `FLUSH` before it is the same for a close that is not the last.

## The errors after a rejoin

The README listed an `EROFS` from an `open` and a `rename`, seconds after a rejoin, and an `ESTALE` from writing a contended name. Neither had been traced.

Thirteen processes that opened, wrote, renamed and unlinked made 153,341 successful calls across 25 fences and rejoins. No call that began after a rejoin got `EROFS`.
One `open` with `O_CREAT`, of a name that another node kept removing, got `ESTALE`. That fits a create that loses two races in a row, but was not traced. No `write` got it.

Reading `proc/census.go` gave a cause for the first. `/proc` does not say whether a thread that waits for a core is in a system call, so until it has run for 5 ms its next call counts as old.
`starved-task-writes-after-a-rejoin` forces that: 7 of 8 opens failed 4 s after the rejoin, and none at the usual priority. Whether the recorded errors had this cause is unknown. It is a false error, with no loss, and is not mended.

One cure was tried, in "Take a thread that was interrupted in its own code for outside any call": a thread whose stack begins with an interrupt is in no call. None of the 8 opens then failed.
But `TestACallFromBeforeAFenceFailsHoweverSoonTheMountRejoins` failed in its only run with that, at a load average of about 270: an `unlink` from before the fence removed a later frame.
Whether the cure caused that is unknown. The rule that a thread which has run for 5 ms has left the kernel may have. The cure was taken out, since a false error is better than a loss.

The census has since been [made exact](calls-across-a-fence.md).
