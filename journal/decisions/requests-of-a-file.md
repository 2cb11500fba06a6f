# The requests that a file costs a render node

## The problem

With 32 mounts on one machine, the mounts and their callers were 75% of the main job's CPU. A file made 74 FUSE requests, of which 48 asked for ACLs and attributes.
Each request that was removed saved about 80 µs, though the mount answers the cheapest in 15: most of the cost is two wake-ups.

We logged each look-up and each request for attributes or an ACL with its path and its caller's system call. These are the counts for one file, on Linux 7.3, as a member of a group in trees of mode 2770.
Four mounts ran at 250 files a second, for 10 s after a warm-up of 5 s.

| Asked about | By | Before | After |
|---|---|---|---|
| The top directory's ACL | Every path | 13.7 | 0 |
| The output's directory: attributes and ACL | 2 checks in a create, 4 in a rename, 2 in an unlink, and the task's `stat` | 11.9 | 11.9 |
| Its parents: the same, while they churn | 1 check of each, in about 4 paths | 7.5 | 6.4 |
| Directories above the inputs that are not lent | Every path | 5.5 | 0.5 |
| The inputs' directories: look-up and ACL | Renewals, every 2 s | 2.3 | 2.6 |
| The inputs, and missing names | The same | 6.5 | 6.0 |
| The output's name, and its attributes as the create ends | Each change | 4.1 | 4.1 |
| Open, read, write, flush, release, forget, and the changes | | 15.2 | 15.2 |
| All | | 67 | 47 |

**The least that the kernel allows is about 31:** the second row and the last two, with every input lent and no parent churning. Each parent that churns adds 2 to each path.

With `--access acl` or `public` it is now 50, in runs that fell behind their schedule and so renewed more. With no warm-up it is 48, with 1.8 calls of `Lookup` and 1.7 of `Fetch` in place of 0.7 and 0.6.
With 32 mounts more parents churn, and cost 15.

## What was changed

| Change | Its gain by itself |
|---|---|
| The mount point shows a node below FUSE's root | 14 requests. On a quiet machine of 32 cores, in turn: 1,656 / 1,973 / 1,995 files a second before, and 1,958 / 2,241 / 2,290 after. Mounts and callers went from 7,970 µs a file to 6,790. The host stole under 0.3%. |
| A directory that its maker holds is lent once it lies still, and not only when the holding ends | 3 to 5 requests with four mounts. It is less with more, since each has made fewer of the directories. Not timed. |
| A file's name is leased if it was looked up in the last 10 s, though the kernel has dropped it since | 0.6 requests. Not timed. |
| A create or an unlink does not read its caller's status again | Looks in `/proc` went from 27 to 24, one of them with the requests above. That was 1.3% of the mount's profile. |
| A thread's trail is changed in place | Copies of it were 2% of that profile. Not measured afterwards. |

### The top directory

The kernel makes the inode of a FUSE root before `INIT` says that there are ACLs, and marks it never to keep one. Older kernels lose that mark at the first refresh of attributes. Recent ones keep it.
[We had put a hidden root aside](leased-names.md#acls), since the table of mounts then shows a bind mount. It costs three things:

- `mount -a` does not know the mount for its line of fstab, and runs the helper again. The helper does the skipping, if its parent has that flag.
- The top's file handle changes. An NFS client keeps the old one, so FUSE's root stays a second node of the same directory. The kernel refuses `..` below it, [which is open](../bugs/mounts/bug-an-old-handle-moved-a-directory-out-of-the-top.md). A mount of the last release refuses the new handle.
- Before Linux 6.15 nothing can be bound from a mount that is attached nowhere, so one thread takes a mount namespace for a moment.

| Other ways | Why not |
|---|---|
| Only on kernels that need it | The handle would differ from node to node, and 6.12 needs it though it cannot bind so. |
| Attach the root, and exchange it for the bind mount once the mount serves | Calls that wait in a placeholder would land in the root, and be left in a detached mount. |
| A directory that the table shows as `/` | That takes a disconnected dentry, and `open_by_handle_at` connects every directory. Submounts, which get a root of their own, are only for virtiofs. |

## What stands in the way

Checks of directories that are being changed are 28 of the 60 requests that were left with 32 mounts after the first change. A check makes the kernel forget the ACL, ask for the attributes, and then ask for the ACL. We read the kernel for a way round, and built none of these.

| Idea | Why it fails |
|---|---|
| Lend the permissions, and leave the times invalid | The kernel can hold that state, but any reply that sets a timeout also makes the times valid. A `stat` before the next notice would be stale. |
| The same, with the times granted for just that moment | The only notice that spares a directory's permissions is the one for an entry, on the newest kernels, and it takes the directory's lock. It needs a fetch and a release for each directory every 2 s. This is the one lead that is left for the parents. |
| Lend parents that churn, where a mount checks them often enough | It would save about 12 requests with 32 mounts and none with 800. But [each `mkdir` would wait for a dead mount](dead-readers.md) again. |
| Show the caller as the owner, or a mode without group bits, so that no ACL is asked for | The kernel has one copy for all callers, and judges `chmod` by it without a request. |
| Do without `FUSE_POSIX_ACL` until there is an ACL | It cannot be turned on later. |
| No `FLUSH` for a reader | Any close must free the process's locks, which it may take later. |
| Loans of 3.5 s in place of 2 | About 2 requests, for a longer stop, and a longer doubt after a suspend. |

## The directory's lock

The kernel holds it through a check, the look-up and the change. In the main job those look-ups [are left to the change](fewer-calls.md), so the lock already covers one round trip, and 3 to 6 local requests.
A process's first create and first unlink in each directory take a second one, and so does the unlink of a file that the kernel still has.
A mount's changes in one directory therefore queue once a commit takes longer than the time between them, which is 40 ms in the main job's busiest directory at 50 files a second.

A create could wait outside the lock, in the request for attributes that ends it. But its reply must name the node, which is the inode's number, and only the commit gives that. A rename and an unlink end with no such request.

## Wrong guesses

- That the top's ACL was worth 6%, as it seemed on five cores that were not full. On a full machine it was worth 14%.
- That the inputs' directories went unlent because an input had been replaced. They were held.
