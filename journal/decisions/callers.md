# Which callers a mount serves

## The problem

A FUSE request gives its caller's user, group and thread. The mount reads the rest in `/proc`: supplementary groups, signals, and the system call.
For a caller outside the mount's PID namespace the thread is 0. The mount served those by guessing, in 490 lines, and 22 of the 69 open cases were theirs.

## Options

| Option | Outcome |
|---|---|
| Guess better | About half of the cases have no cure: `fuse_fill_creds` sends no groups, and an interrupt names no signal. |
| Allow them behind a flag | It keeps all the code, and the losses. |
| Refuse them | Chosen. CSI drivers need `hostPID`, and platforms that forbid it and `shareProcessNamespace` lose Paddock. |

The kernel's own requests name process 0 too. We first listed write-backs and releases. Reading on, we added an asynchronous `fsync`, the unlock at a last close, and a loop device's I/O, all made by kernel threads.
The last cannot be told from a root program's through a descriptor that it was handed, so both pass while one of the mount's files is behind a loop device.
A walk is refused at its first request for attributes, and not at the look-up, since before Linux 7.3 a failed look-up detaches what is mounted beneath.

## What it did not close

We ran 28 of those cases on a mount that sees its callers but lacks `CAP_SYS_PTRACE`. Thirteen still failed, so we were wrong to think of the namespace as their cause. It is that the system call cannot be read.
Those are now named `*-without-ptrace`. Refusing such callers too would refuse everybody where an ordinary user mounts under Yama.
Converting the tests also showed that such a mount did not bar a lock's holder after a restart, and did not see other namespaces' submounts. Both are fixed.

`RWF_APPEND` arrives as a plain write at the kernel's old end. Taking it for an append would misplace real overwrites, so it is refused if another node's bytes are there. A hole is let through, since nodes that fill one file in parts start that way.
That is exact under a delegation. A file that is only written takes none, so the mount asks for its size once for each publication, and misses what comes in between.
Standing in for `syncfs` was left undone for these callers: each part would be published alone, which breaks the promise that a write is whole.

## Rootless containers

The servers refused what the kernel allows by a capability in a user namespace. To believe the kernel's check would have let a race with `chown` through, so the mount sends the namespace's maps and capabilities.
A read sends them only after a refusal. A change by anybody but root reads `uid_map` first, since its refusal can be stored as its answer.

## Names that the kernel drops

**A rename of a directory** could lose it from the kernel's tree, if a check of its old name was under way. Sleeping 10 ms before the rename had hidden that for directories with submounts.
Now every directory's rename holds new walkers at its parent, and waits for just those that have passed. Answering late checks with the old name was first rejected, since a new look-up would move the directory back, and the request is the same. The caller's stack in `/proc` does tell them apart.

**A `mkdir` of a moved directory's old name** holds the parent's lock, and its look-up can only say `EEXIST`, fail, or detach the submounts. But the kernel asks for the parent's attributes before it takes that lock.
So if the parent has changed, the mount parks moved directories with submounts then. It spends at most 1% of the time reading mount tables for that, and falls back on `EINTR`.

**A slow second try of `rmdir`** was known by the clock, and so got `ESTALE` again. It is now known by its thread and name.
