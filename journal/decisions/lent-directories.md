# Lending directories to the kernel

A file of `paddock bench render` took 223 requests from the kernel. All but 14 were steps along paths: a look-up of each directory, and a request for its attributes.

## What each step gains

One mount on Linux 7.3 was offered 50 files a second, and its trace and metrics were counted for 8 s. The machine was too busy to time anything.
The second and third runs reached only 20 and 15 files a second, so their caches were colder, and their calls compare only with each other.

| For one file | Requests | `LOOKUP` | `GETATTR` | Calls to metadata servers | Of those, for attributes |
|---|---|---|---|---|---|
| Before | 223 | 103 | 107 | 16.4 | 7.1 |
| Still directories' attributes, for every caller | 122 | 100 | 8.5 | 17.9 | 7.5 |
| And busy directories checked from their records | 120 | 98 | 9.3 | 16.8 | 5.9 |
| **And directories' names** | 38 | 17 | 7.3 | 12.4 | 3.2 |

The aim was 25 requests and 5 calls. Ten of the look-ups that are left are the last names of the ten inputs.

These counts are of the load before it had textures and tasks' own directories. On that harder load, with 32 mounts on Linux 6.18, three runs of 8 s in turn gave
880, 375 and 469 files a second before, and 277, 506 and 818 after. They show nothing: the host withheld from 52 to 601 seconds of processor time in each.

## Taking a name back

| Option | Outcome |
|---|---|
| `FUSE_NOTIFY_INVAL_ENTRY` | It detaches what is mounted beneath, and breaks `getcwd`. |
| The same with `EXPIRE_ONLY` | A prototype that also lent files' names and missing ones got 29 requests. But the notice waits for the parent's lock while it holds the device open, so a mount that is killed then may never end. A lock's holder and the notice can also wait for each other. It needs Linux 6.5. |
| Wait out the timeout | Each recall would stall the parent's walkers for 2 s. It is what is done when the name cannot be reached. |
| **Force a look-up** | `ESTALE` has the kernel walk a path again with `LOOKUP_REVAL`, which takes no lock. The reply has no timeout. The thread that walks does not have the device open, and runs only within a program's request. |

A timeout starts when the caller next runs, which may be after the recall. The prototype therefore lent names only to a thread of its own, which could make `umount` busy.
We lend to programs, and remember each until its next request, or until `/proc` shows that it has run. Meanwhile the parent's loan is cut short to end with the name's grant.
A name lasts no longer than the grants of its entry and of both inodes, so a lapsed watch needs no rule of its own.

## What is not lent

- **Files' names and missing names.** Twins, holds, links and second tries all rest on hearing a file's look-up. And one create recalls every missing name of a shelf, which would take a walk each.
- **Names in a directory that not everybody may search.** The kernel lets `CAP_DAC_READ_SEARCH` pass, and the servers do not. Such trees get only the first two steps.

## The caller's stack

A check of permissions and a `stat` send the same request, and so do a rename's look-ups and those on the way to them. The system call's number cannot tell those apart within one call.
`/proc/TID/stack` can. If `fuse_permission` is not found there, a server is asked.

## Wrong guesses

- That a thread's last look-up is its rename's source if the names match. With the source lent, it was the same name in another directory, from the call before. Two nodes won one race of 300 (`one-rename-of-a-lent-name-wins`).
- That a look-up with no step just before it had gone unheard. A walker's second look-up of one name has none either, and got a needless `EINTR` (`moved-directories-give-no-errors`).
- That any busy directory could be checked from its record. Its times are how the mount learns that a directory with submounts has left, before a `mkdir` of the old name takes the lock (`unseen-mounts-outlast-a-reused-name`).
  Asking for every directory that has subdirectories was too costly once tasks made their own: 40% of the calls for attributes. So it asks only while the entry of one is not granted.

## A directory of inputs that has just changed

One replaced input kept its directory unlent for several seconds, at two requests for each step. After 32 checks with no write of its own, a mount now asks how long the directory has been quiet, and takes its times if that is 0.1 s.
By itself that took a warm job start from 485 requests to 414, in one run of each on three mounts. The floor is 360: the top's ACL for 180 paths, and an open, a flush and a release for 60 files.
It costs a recall for each change that follows such a pause. A directory that is changed more often than that is not granted, as before.
That is now done only for [a directory that lay still before the change](../bugs/names/bug-a-rename-waited-for-a-paused-passer-by.md).
