# What the fixes since `b081fdbd` cost

The format and the protocol stay at 6, and the level rises to 2. The main job was timed in turn on one quiet machine with 32 cores, after a warm-up, with `SYSTEMS=Paddock LOADS=render ROUNDS=1 compare/run`:

| | `b081fdbd` | `6ebba04c` | Ratio of medians |
|---|---|---|---|
| Main job, files/s | 1,723, 1,854, 2,100, 2,043 | 1,782, 1,972, 1,942, 2,009 | 1.00 |
| Stolen processor time, s | 44, 23, 0, 4 | 31, 7, 4, 4 | |

The difference is within the range of `b081fdbd`. The runs from which little time was stolen suggest a cost of about 5%. The fixes were not timed one by one, so the rest are counts.

After the speed work the other loads were timed in turn in the same way, for 5 s each with `TEXTURES=256MiB`. None gave an error or a wrong answer. [The manual](../docs/benchmarks.md#results) has the main job.

| A second | `b081fdbd` | `e0ee0b95` | Ratio of medians |
|---|---|---|---|
| The main job under a default ACL, files | 1,732, 2,331, 1,878 | 2,377, 2,590, 2,243 | 1.27 |
| The main job as root, files | 2,247, 2,750, 2,083 | 2,684, 1,877, 2,493 | 1.11 |
| One directory as root, files | 4,751, 6,485, 4,706 | 6,062, 4,901, 5,529 | 1.16 |
| Small trees under a default ACL | 315, 410, 334 | 295, 411, 267 | 0.88 |
| their slowest 1%, ms | 421, 295, 397 | 894, 295, 930 | |
| Frames written, MB | 303, 388, 365 | 426, 381, 345 | 1.04 |
| Frames read, MB | 1,536, 1,729, 1,492 | 1,908, 1,564, 1,702 | 1.11 |
| Stolen processor time in the whole turn, s | 7, 1, 75 | 1, 68, 30 | |

The ranges overlap in every row. **Small trees may have lost,** and that is not traced: with 6 and with 16 mounts, five runs of `44d7000d` and of `a560467b` did not differ.

After the fixes of backlogs, healing, quotas and the mount's memory, the main job was timed in turn again. The speed work had left it at 1.17 times `b081fdbd`, so no cost shows.

| | `b081fdbd` | `0cc35adc` | Ratio of medians |
|---|---|---|---|
| Main job, files/s | 1,932, 2,089, 2,190 | 2,437, 2,538, 2,459 | 1.18 |
| Its slowest 1%, ms | 105, 97, 94 | 80, 77, 80 | |
| Stolen processor time, s | 1, 5, 1 | 1, 4, 1 | |

At `478f067c` the main job made 2,050, 1,826, 2,252 and 2,435 files a second, while the host withheld 23, 64, 2 and 0 s of processor time. In turn with those, `b081fdbd` made 1,595, 1,851, 1,846 and 2,066, with 15, 28, 16 and 1 s withheld.
Only the last pair is a fair one, and its ratio is 1.18 too. An earlier set of runs had 59 to 271 s withheld from each, and shows nothing.

| Fix | Cost |
|---|---|
| [Listing after the fence](decisions/listing-after-the-fence.md) | A fence whose mount was writing takes one more transaction in partition 0, and a read in each partition. The rename of a directory above its files waits for the listing, which took 1.2 s after 80 deaths with 200 outputs each. |
| [Incomplete files](bugs/writes/bug-a-change-that-replaced-nothing-excused-a-loss.md) | A truncation, or a write at an offset, reads the standing of each other node that is writing the file. |
| [Moves between two binds](bugs/writes/bug-a-move-between-two-binds-copied-half-a-file.md) | A file that is being written is not lent to the kernel, and its look-up reads the caller's system call. |
| Looks in `/proc` | Each reading of a caller's memory makes one `tgkill` more, and each "no" about a process reads its `statm`. A long write saves a copy and a comparison of 1 MiB. A long synced write waits while another thread of its process waits in `mmap`. |
| [The guard](decisions/guard.md) | Each request is read by `readv`, and each load or write-back is listed under a mutex. Maps beyond 22 GiB of one file, or 90 GiB on four cores, are dropped and loaded again. |
| [Direct descriptors](bugs/writes/bug-a-direct-descriptors-close-published-nothing.md) | Each io_uring write to a file that has no descriptor waits for a publication. |
| [Reruns in place](bugs/writes/bug-a-rerun-in-place-never-mended-a-dead-writers-file.md) | A writer whose first write stops short of the file's end waits for one more commit if it then grows the file. A rejoin waits up to 1 s for the reports of losses. |
| [Messages into a map](bugs/maps/bug-a-message-into-a-map-was-lost.md) | Each load through an `O_RDWR` descriptor reads one file in `/proc`. Other nodes wait up to 10 s for a sender. |
| [`sendfile` beside a change](bugs/reads/bug-a-sendfile-went-on-after-its-pages-were-dropped.md) | The first copy after a change may be short. |
| [Disputed replicas](bugs/store/bug-a-leader-answered-from-a-disputed-state.md) | A partition whose replicas differ with no majority stops until the missing server returns, or until a salvage. |
| [Long records](bugs/names/bug-a-long-record-did-not-fit-its-reply.md) | A file with hundreds of long names is not cached. |
| [Listings](bugs/names/bug-a-listing-gave-its-own-new-names.md) | A change in a shared directory takes one more call while that is open on its node. |
| [Snapshots' rules](bugs/reads/bug-snapshots-lacked-the-live-trees-rules.md) | In a snapshot, attributes with an ACL are kept for 2 s, and none where root is squashed. |
| [Rollbacks](bugs/store/bug-a-rollback-was-believed-after-one-answer.md) | After a power cut a fixed set waits for most of another. A restarted server is heard about 0.1 s later. |
| [Health](bugs/store/bug-health-was-one-bit.md) | About one ping a second for each pair of metadata servers. |
| Repairs | `status` reads one key in each partition. An emptied block server is not drained while a partition is down. The repair after a salvage takes a transaction for each directory. |
| [The losses that stayed open](decisions/open-losses.md) | Each renewal and hail polls `/dev/fuse` once. A census waits for a report of a loss that is on its way, and for up to 8 s while a mount ends. A `sendfile` reads its source's size at its first and last steps. |
| [A dead mount's watch](bugs/store/bug-elections-prolong-a-dead-mounts-watch.md) | After an election, a mount that a change has awaited for 250 ms pays one commit before its watch is extended. |
| The speed work | A leader's listed directories take up to a sixteenth of `--memory`, and its table of recent writes 3.6%. Each partition that it leads takes up to 384 KiB of filters, and a scan of four small tables as the term begins. A busy server runs two more threads than it has cores, which was not tried under a CPU quota. A mount keeps two buffers of 1 MiB. |
| [Exact copies](bugs/blocks/bug-an-exact-copy-on-a-bare-mount-point-was-trusted.md) | Data that was copied on purpose to the directory beneath its mount point stands in until it is moved. |
| [The off-site copy](bugs/backup/bug-the-off-site-copy-succeeded-with-files-missing.md) | The target syncs each file. Each run to a remote mount point reads every file. |
| [Long reads](bugs/reads/bug-a-long-read-beside-a-truncation-was-short.md) | Each byte after the first megabyte is copied twice more: one call of 64 MiB took 85 ms against 70. Each direct read of over 256 KiB looks at its call in `/proc`. It is stored [in steps of 64 KiB](bugs/reads/bug-a-stopped-mount-stored-into-a-returned-read.md), with a poll of the device for each, which was not timed. A mount's stop can wait 2 s for a step. |
| [A stranger's message into a map](bugs/maps/bug-a-message-into-a-map-was-lost.md) | Every recall of a map reclaims its pages. `locked-mapping-loses-no-update` took 68 and 86 s on a busy machine, and then passed its limit of 100 s there. The search for senders is the cause: at a load of 200, its 25 rounds took 8 to 14 s at `b081fdbd`, 21 to 59 s with the search, and 10 s without. Since idle processes are skipped they took 16 s, in one run. It was not timed on an idle machine. |
| Read-ahead on a slow link | A prefetch that takes over a second, as beside a slow block server or in an outage, shortens the read-ahead of all that mount's readers until some have been quick. |
| [A long read beside a fork](bugs/reads/bug-a-long-read-lost-a-byte-beside-a-fork.md) | Its first megabyte is copied to the caller once more. That was not timed. |
| The mount's memory | A read or write beyond the mount's share waits for those ahead of it, and its patience begins with its turn. A part of a call is a page shorter. Each file [whose recall waits](bugs/writes/bug-crossed-writes-waited-for-each-others-room.md) can take a megabyte beyond that share. A write that waits in a pipe takes up to 1 MB of the kernel's memory, which `--memory` does not count. [Short calls](bugs/mounts/bug-short-calls-queued-behind-long-ones.md) let reads and writes each take an eighth more than their share. |
| [Mounts inside a mount](bugs/mounts/bug-a-restart-dropped-the-mounts-inside.md) | Each mount polls the table of mounts once a second, and reads it if it has changed or anything is mounted inside. After a restart, such a path gives errors until it is unmounted. |
| Writes through io_uring | While a ring writes a file, each request of that mount takes two or three more system calls. That was not timed. |
| An open across a fence | An open for writing waits while the mount's lease has run out by its own clock. |
| Renames beside a closed file | A rename or link no longer carries the end of other files' writing, which takes a commit of its own if no other change comes within 10 ms. |
| [Strangers beside a map](bugs/maps/bug-a-computing-stranger-failed-a-sync.md) | A write-back can wait 0.25 s more for each process whose maps cannot be read, and that has a running thread, a direct descriptor or a file of another FUSE filesystem. |
| [A link that lingers](bugs/names/bug-a-lingering-link-failed-a-create.md) | A create that follows an `ESTALE`, and meets a new symbolic link that stays, waits 2 s and not 0.1, with its directory's lock on that node. |
| Virus scanners | On a node with a shared map, each open reads its caller's system call. That was not timed. |
| Lending a changed directory | Only a mount that had held its times for a second has it lent again at once. Others pay two requests a step for a few seconds. |
| [Warming](bugs/reads/bug-a-warm-evicted-what-it-named.md) | The cache on disk keeps a 64th of its room free, and 8 more bytes of memory for each chunk. |
| [Views](bugs/store/bug-readers-that-compared-nothing-held-up-writers.md) | A view of a partition is a prefix of its log with all earlier commits, and no longer one moment across partitions. |
| Background jobs | An item that keeps failing is tried again after as long as it has been failing: up to 10 s after an outage, and 75 s after an error of its own. |
| Expiry and pruning | Trash entries expire up to 20 ms later for each partition. On a nearly full disk a server prunes one partition at a time. |
| Quotas | A large move or `fallocate` spans the partitions of the directories up to its quota, and waits for them in an outage. Reservations of over a 256th of what is left take turns, at 15 to 24 a second where there were 165 to 200. Beside one call that takes all that is left, a quota can be passed by a 256th of that for each partition. While any quota exists, a rename between directories looks up its destination's ancestors. |
| Restores of the trash | A tree in which a directory was ever renamed takes one more walk, and up to six while that goes on. A directory's rename writes one more key. |
| Healing | During a long drain or refill, the leader of partition 0 plans again every 5 s, for a tenth of the time at most. |
| Reservations | While any exists, a raw device keeps a 32nd of itself as slack, up to 1 GiB, and `scrub --repack` leaves well-packed pieces alone on nearly full servers. |
| Exact or older copies of all block disks | Writes stop until the operator accepts one, even after a repair. So they do for originals that return after the upgrade, if `b081fdbd` had run on empty or older disks. |
| Room for replicas | A drain or rebuild that would just have fitted is refused, or waits. |
| A server's memory | It collects garbage more often near twice `--memory`, and grants less once a quarter is used. Neither was timed. |

# What the fixes since `0d7faa3` cost

The format and the protocol rise to 6. Timed in turn on one quiet machine with 32 cores, by the method of [the benchmarks](../docs/benchmarks.md#results):

| | `0d7faa3` | `e046175` | Ratio of medians | MooseFS, after each turn |
|---|---|---|---|---|
| Main job, files/s | 1,390, 1,523, 1,518 | 1,491, 1,380, 1,443 | 0.95 | 2,072, 2,382, 2,363, 2,422, 2,488, 2,354 |
| Job start, tasks/s | 108, 118, 131 | 127, 118, 108 | 1.00 | 317, 320, 317, 315, 302, 255 |
| Stolen processor time, s | 15, 17, 13 | 5, 16, 34 | | 4, 3, 9, 4, 6, 43 |

Both differences are within the range of `0d7faa3`. The fixes were not timed one by one, so the rest are counts.

| Fix | Cost |
|---|---|
| [One write intent](decisions/write-intent.md#what-it-costs) | A create puts one more row, and its close deletes it. The first write after a sync takes one more commit, and an overwrite with `O_TRUNC` one less. To rename a file that another node is writing waits about 2 s. |
| [Every mount needs root](decisions/root-mounts.md) | Users without root, and unprivileged containers, can make no mount. Some synced writes through io_uring are refused. |
| [The trash keeps its time](decisions/trash-keeps-its-time.md) | The trash can fill the disks. An unlink that no trash keeps writes 5 keys, not 4. |
| [Direct reads into a map](decisions/pages-that-leave-unasked.md#what-it-costs) | Each write-back of a map reads a few files in `/proc` for each process that may store to it. A program with a read under way can get `EIO` with no loss. |
| [Forgotten revocations](decisions/forgotten-revocations.md) | After a restore, or a start without the notes, no mount is admitted until a command is run beside the authority. |
| [Last-second snapshots](decisions/first-disks-and-last-seconds.md) | Block servers that all restart beside a stopped partition take no writes until it is back. |
| [Reservations](decisions/reservations.md#what-it-costs) | An allocation that needs more room takes two commits, and calls to every block server. With three failure domains, only two thirds of the free room can be reserved. |
| [Calls in parts](decisions/calls-in-parts.md) | An aligned direct read of 1 MiB is two requests. |
| [A serial for each hard link](decisions/link-serials.md) | A field in the format and the protocol. |

# What the fixes since `7e310c6` cost

The format and the protocol rise to 5, by way of 3 at `c6f651d` and 4 at `a6239e2`.

Timed in turn on one quiet machine with 32 cores, by `SYSTEMS=Paddock LOADS="render jobstart trees" ROUNDS=1 compare/run`, three times each:

| | `7e310c6` | `0fa75a3` | Ratio of medians |
|---|---|---|---|
| Main job, files/s | 1,660, 1,968, 2,015 | 1,173, 1,275, 1,557 | 0.65 |
| Job start, tasks/s | 292, 319, 446 | 109, 109, 126 | 0.34 |
| Small trees, trees/s | 171, 187, 214 | 142, 131, 137 | 0.73 |

At `7a3e8f0` the ratios were 0.75, 0.40 and 1.00, at `73c7107` 0.76, 0.37 and 1.02, at `81a3e06` 0.73, 0.35 and 0.72, and at `85561b6` 0.72, 0.36 and 0.75. We take the first fall to be the end of lent names, and that of small trees to be the note that each commit now syncs. The fixes were not timed one by one.

| Fix | Cost in speed, availability or format |
|---|---|
| [A background job wrote on without its lock](bugs/locks/bug-a-background-job-wrote-on-without-its-lock.md) | While a lock is lost, the first change of each process reads its descriptors in `/proc`. |
| [A backup began on empty disks](bugs/backup/bug-a-backup-began-on-empty-disks.md) | No backup begins between the finding of a loss by a proof and its repair. |
| [A backup began on old disks that had yet to be checked](bugs/backup/bug-a-backup-began-on-unchecked-disks.md) | After all block servers have restarted, no backup begins until they have caught up. |
| [`backup end` exited with 0 though every copy of some data had gone missing](bugs/backup/bug-a-backup-ended-well-without-its-disks.md) | It also exits with 1 if those disks had been copied in time. |
| [A backup waited for a hung disk](bugs/backup/bug-a-backup-waited-for-a-hung-disk.md) | None. |
| [The room that a backup took emptied the trash](bugs/backup/bug-a-backups-room-emptied-the-trash.md) | A backup needs that much more room on most replicas. While a server is full, each leader makes two more calls a second. |
| [A bind mount jumped to another hard link](bugs/names/bug-a-bind-mount-jumped-to-another-hard-link.md) | One byte in each inode's record and attributes. What is mounted on a file that has ever had two names is detached when another node renames it. |
| [A bind moved onto a restored file](bugs/backup/bug-a-bind-moved-onto-a-restored-file.md) | Format and protocol: a field in each inode. |
| [A block that withheld a lost lock wrote on](bugs/locks/bug-a-block-that-withheld-a-lost-lock-wrote-on.md) | A stranger that is started so can rename, remove or reopen for writing nothing, not even its own files, until the shell lets go. |
| [A mount that lived on by a bind could not follow a move](bugs/names/bug-a-bound-mount-could-not-follow-a-move.md) | Such a mount reads the mount tables for each of those walks. A directory that is moved out of every bind still gives `ESTALE`. |
| [A burst of readers lost every block server](bugs/reads/bug-a-burst-of-readers-lost-every-block-server.md) | A block server has at most 128 reads at its disk, and 8 of the longest. |
| [A whole backup of a busy farm of format 2 was refused](bugs/backup/bug-a-busy-backup-of-format-2-was-refused.md) | None. |
| [A child's close vouched for half a file](bugs/fences/bug-a-childs-close-vouched-for-half-a-file.md) | Each close that publishes reads the opener's descriptors in `/proc`, and the last one may take a commit. |
| [A chmod over NFS narrowed an ACL](bugs/gateways/bug-a-chmod-over-nfs-narrowed-an-acl.md) | Such files show group 4294967293 over NFS, and some `chmod`s give `EPERM`. The first `chmod` of a new file [can still narrow what it inherited](bugs/gateways/bug-a-chmod-over-nfs-was-taken-for-a-copy.md). |
| [A chmod over NFS was taken for the end of a copy](bugs/gateways/bug-a-chmod-over-nfs-was-taken-for-a-copy.md) | Where the mode hides rights, the `chmod` that ends the copy of a program, or a copy that stalled, can give `EPERM`. Other changes straight after a save are the same request as a copy's, and still narrow the mask: `nfs-write-protecting-spares-a-new-files-acl`. To refuse those would fail ordinary copies. |
| [A create that a security module refuses could empty a file](bugs/names/bug-a-confined-create-could-empty-a-file.md) | In that race confined callers get `ESTALE` even if the open was allowed. A Landlock that root entered without `no_new_privs` cannot be seen. |
| [A copy on full disks dropped earlier writes](bugs/store/bug-a-copy-on-full-disks-dropped-earlier-writes.md) | The bytes that are left out keep their room for as long as the piece does. A new field in `Publish`. |
| [A block server confirmed writes after a disk was mounted over it](bugs/blocks/bug-a-covered-block-server-confirmed-writes.md) | One `stat` for each sync. |
| [A create acted before the kernel had checked it](bugs/permissions/bug-a-create-acted-before-it-was-checked.md) | Whoever loses a race to create makes up to four more calls to a server. |
| [A create kept a moved directory in its old parent](bugs/names/bug-a-create-kept-a-moved-directory-in-its-old-parent.md) | None. |
| [A dead bystander stalled the rotation of a log](bugs/writes/bug-a-dead-bystander-stalled-a-rename.md) | A new field in `Census`. The move still waits for the writer's next renewal, about a tenth of a lease. |
| [A dead mapper's stores failed unrelated calls](bugs/maps/bug-a-dead-mappers-stores-failed-unrelated-calls.md) | None. |
| [A dead mount's empty file replaced a good one](bugs/fences/bug-a-dead-mounts-empty-file-replaced-a-good-one.md) | A file that stays empty takes one more commit, in the background. Such a move waits for a census, which takes a lease if some mount has died. A new last field in the inode, and a new call. |
| [A dead mount's half file replaced a good one](bugs/fences/bug-a-dead-mounts-half-file-replaced-a-good-one.md) | One more commit for each `O_WRONLY` open of an old file, and for a close that finds nothing left to publish. A move of another node's open log over an old one waits to hear from that node, and is refused once if that node has died. `SetUnclosed` replaces `LeaveEmpty`, and `Publish` has a new field. |
| [A dead server kept an empty disk from being refilled from a third copy](bugs/blocks/bug-a-dead-server-held-up-a-refill.md) | Each pass of the healer compares those copies' ranges again until the dead server is back or removed. |
| [A node's death killed the healthy users of a map](bugs/locks/bug-a-death-killed-the-healthy-users-of-a-map.md) | An unlock or a shared lock of a mapped file compares its loaded pages, and publishes if there were stores. So SQLite publishes its log at each commit, whatever `synchronous` says. Two fields in the inode's record, and three in messages. Where a file's users take turns by locks, nobody else is told of an unsynced store that a dead node made under no lock. |
| [A death that lost nothing failed a map's other users](bugs/maps/bug-a-death-that-lost-nothing-failed-a-map.md) | The next touch of such a map takes a commit and loads its page again, even if no other node has come between. A release with nothing to publish takes one more. |
| [A very deep tree stopped the trash's commands](bugs/trash/bug-a-deep-tree-stopped-the-trash.md) | Paths of over 2,048 bytes need `/proc`. |
| [A delete into the trash gave up the server that had the only copy](bugs/trash/bug-a-delete-gave-up-a-lost-server.md) | The removal, and backups, wait for the server, for `--force`, or for the trash to expire. |
| [A deleted shot expired while one of its partitions was down](bugs/trash/bug-a-deleted-shot-expired-in-one-partitions-outage.md) | Nothing expires while any partition is down, and one outage renews the whole trash. It still gives way for room. A pass that finds something due makes one read in each partition. `list` shows an entry's old expiry until then. A partition that has never had trash notes no outage, so it holds the expiry only while it is down. |
| [A descriptor missed a file's first ACL](bugs/permissions/bug-a-descriptor-missed-a-first-acl.md) | A notice for each open of a directory and each check of another user's file. The next `stat` of it makes a request. |
| [A drain made a rack vital](bugs/blocks/bug-a-drain-made-a-rack-vital.md) | Three copies of the metadata where there were four. Both outlast one server. |
| [A failed draft kept its reservation](bugs/store/bug-a-failed-draft-kept-its-reservation.md) | None. |
| [A rebuild that did not fit kept its server full for good](bugs/blocks/bug-a-failed-rebuild-kept-its-room.md) | Discards are tried on a lost server until its arenas are proved, and not only until they are rebuilt. |
| [A fenced node's failed task blocked its rerun](bugs/fences/bug-a-fenced-nodes-failed-task-blocked-its-rerun.md) | A failed close reads a few more files in `/proc`. A fenced writer that ignores the error of its own `close` is not reported, whatever its children do. |
| [A fenced writer kept a program busy](bugs/fences/bug-a-fenced-writer-kept-a-program-busy.md) | None. |
| [A file that fsck had given up stopped a restore](bugs/backup/bug-a-file-given-up-stopped-a-restore.md) | One more call for each lost piece in the sample, and for each server that is blamed. With a backup of format 2, each reads a saved partition. |
| [A file that had lost writes was renamed into place](bugs/writes/bug-a-file-that-lost-writes-was-renamed-into-place.md) | The output of a task that was killed after its writes were dropped cannot be moved aside until it is synced, written again or removed. |
| [A lost file in the trash stopped backups again after a restart](bugs/blocks/bug-a-file-that-was-given-up-stopped-backups-after-a-restart.md) | None. |
| [A file was given over NFS to a group that its owner is not in](bugs/gateways/bug-a-file-was-given-to-the-shown-group.md) | A member of that group must make such a change on a mount. |
| [A follower read an append that was then dropped](bugs/reads/bug-a-follower-read-an-append-that-was-dropped.md) | That read waits for a publication, as it does on other mounts. |
| [A forked worker slept through another node's post](bugs/maps/bug-a-forked-worker-slept-through-a-post.md) | While a shared map is in use, a listing of `/proc` and a `readlink` for each process, and the maps of those that run such a program, twice a second. |
| [A freed file kept its shared delegations](bugs/maps/bug-a-freed-file-kept-its-delegations.md) | One more read for each inode that is freed. |
| [A full metadata disk failed only the close](bugs/store/bug-a-full-metadata-disk-failed-only-the-close.md) | A new last field in two replies, and one new call, which is made only while a disk is full. |
| [A nearly full metadata server stayed full though files were deleted](bugs/blocks/bug-a-full-metadata-server-stayed-full.md) | A nearly full server catches up more slowly, and compacts more. |
| [A lost metadata server that returned on a full disk was given a share](bugs/blocks/bug-a-full-spare-server-was-given-a-share.md) | None. |
| [A futex in a map was never woken](bugs/maps/bug-a-futex-in-a-map-was-never-woken.md) | A look in `/proc` at each thread of those processes. Each waking takes the file's delegation for a moment. |
| [A healed link stayed slow](bugs/names/bug-a-healed-link-stayed-slow.md) | On hosts with BBR, less throughput over a long link that loses packets. |
| [A hung block disk passed for well while no mount wrote to it](bugs/blocks/bug-a-hung-disk-passed-for-well.md) | The volume's lock is taken twice more for each write and each commit. |
| [A hung metadata disk filled the sound ones](bugs/store/bug-a-hung-metadata-disk-filled-the-others.md) | A follower that was unwell for longer than the log lasts needs a snapshot, and so does one that falls as far behind a leader with little room. |
| [A metadata server whose disk hung kept its leads and its replicas](bugs/store/bug-a-hung-metadata-disk-passed-for-well.md) | A lock is taken twice for each read of a table that misses the cache. One new field in two messages. |
| [A hung note stopped backups](bugs/backup/bug-a-hung-note-stopped-backups.md) | Such a backup has one copy fewer of the metadata. Protocol: a field in a server's status. |
| [A kept lock was taken for a turn, and a turn for a kept lock](bugs/locks/bug-a-kept-lock-was-taken-for-a-turn.md) | Two fields in the inode's record and in its attributes. That newcomer's lock can wait for a fence, though it asked not to wait. |
| [A killed mount slept on a writer's page](bugs/fences/bug-a-killed-mount-slept-on-a-writers-page.md) | None. |
| [A killed mount's empty frame got its final name](bugs/fences/bug-a-killed-mounts-empty-frame-got-its-final-name.md) | The first rename of an empty log that a dead node had open gives `EIO`. |
| [A killed write left its offset behind, and a refused one dropped others](bugs/writes/bug-a-killed-write-left-its-offset-behind.md) | One pass over all descriptors after such a kill. |
| [A late discard could destroy a piece that fsck had given back](bugs/blocks/bug-a-late-discard-undid-a-repair.md) | One more scan for each such batch of dead pieces. |
| [A late revocation took a later delegation](bugs/security/bug-a-late-revocation-took-a-later-grant.md) | A row of Readers holds the time of its grant, where it held 1; old rows need no change. A claim reads one more key for each holder. |
| [A later delete hid an emptying](bugs/trash/bug-a-later-delete-hid-an-emptying.md) | A directory whose files were only moved out with its trash off is named too (`restore-blames-no-staging-directory`). Nothing stored tells that from a delete, and we prefer the false error to the false success. |
| [A path from `trash list` was restored through a newer link](bugs/trash/bug-a-listed-path-was-restored-through-a-link.md) | None. |
| [A long synced write that the mount could not read was published in parts](bugs/writes/bug-a-long-synced-write-was-published-in-parts.md) | Such a program must write 1,044,480 bytes at most in one call, or call `fdatasync`. Nothing is refused on a mount with the option `sync`, so none before Linux 6.18. [Some calls still go in parts](bugs/writes/open-long-writes-by-unseen-callers.md). |
| [A long write was left in part](bugs/writes/bug-a-long-write-was-left-in-part.md) | Writes of about 1 MiB and more are copied twice more. |
| [A look vouched for half a file](bugs/fences/bug-a-look-vouched-for-half-a-file.md) | One more commit at the close of a file whose times or mode were set after its last write, as by `cp -p` and `tar`. |
| [A loss counted as heard too soon](bugs/writes/bug-a-loss-counted-as-heard-too-soon.md) | One more scan in a directory's rename. If a program's output was lost and its shell kept the descriptor, that file needs `sync FILE` before it can be moved aside. |
| [A minority of seven metadata servers could take a partition's majority](bugs/store/bug-a-minority-of-seven-servers-could-take-a-partition.md) | With seven servers or more and the defaults, every change goes to nearly all of them, so more servers add no speed. |
| [A move upwards hid a shot's trash](bugs/trash/bug-a-move-upwards-hid-the-trash.md) | None. |
| [A name could not be revoked without its file](bugs/security/bug-a-name-without-its-file-could-not-be-revoked.md) | None. |
| [A nested lock block wrote on without its lock](bugs/locks/bug-a-nested-lock-block-wrote-on-without-its-lock.md) | A lock on an inherited descriptor reads the opener's descriptors in `/proc` once more. |
| [A new name cleared a child from which a lost lock was withheld](bugs/locks/bug-a-new-name-cleared-a-withheld-child.md) | None. |
| [A new parent hid a shot's trash from its crew](bugs/trash/bug-a-new-parent-hid-the-trash.md) | One more field in the record of a directory that has been moved. |
| [A new policy hid that a directory had been emptied without one](bugs/writes/bug-a-new-policy-hid-that-scratch-was-emptied.md) | One more field in format 5. Turning a directory's trash on reads its first entry. |
| [A read from another mount missed its map](bugs/maps/bug-a-read-from-another-mount-missed-its-map.md) | One `fcntl` for each read. While any mount of a machine has such a map, each read on the others looks in `/proc`. |
| [A read of pages mixed two writes](bugs/reads/bug-a-read-of-pages-mixed-two-writes.md) | Before Linux 6.6, two readings of `/proc` for each `read`, and another node's write waits up to 2 s for it. |
| [A reader's close kept its lock](bugs/locks/bug-a-readers-close-kept-its-lock.md) | One more request to the mount, and none to a server, for each close of a read-only file. So while the mount itself is paused, a reader's close, exit or exec waits for it, as a writer's does. |
| [A reader's new size hid what an unseen call meant](bugs/reads/bug-a-readers-size-hid-what-a-call-meant.md) | An unseen write over bytes that another node has just added can give `ESTALE` once, if another thread has read them. |
| [A recall lost an asynchronous read into a map](bugs/maps/bug-a-recall-lost-an-asynchronous-read-into-a-map.md) | Such a recall reads the mappers' `pagemap`. Any other drop reads their `fdinfo`. A page that a pipe holds is taken for one that is being read into. |
| [A refused create over NFS emptied the file](bugs/gateways/bug-a-refused-create-over-nfs-emptied-a-file.md) | An owner's create over an old file gives `ESTALE` too, from a client of NFS 3 that does not look the name up first. |
| [A refused long write dropped earlier ones](bugs/writes/bug-a-refused-long-write-dropped-earlier-ones.md) | Up to one more extent for each write of 1 MiB or more. |
| [A short write that found no room dropped the writes before it](bugs/writes/bug-a-refused-short-write-dropped-earlier-ones.md) | None. |
| [A refused start waited for every mount](bugs/writes/bug-a-refused-start-waited-for-every-mount.md) | A refusal still takes about 2 s. |
| [A rejoin blamed idle and new tasks](bugs/writes/bug-a-rejoin-blamed-idle-and-new-tasks.md) | Ten looks a second at the other mounts, until they have answered. |
| [Under Yama, a rejoin blamed tasks that waited for a pipe or a child](bugs/fences/bug-a-rejoin-blamed-tasks-that-waited-for-a-pipe.md) | None. |
| [`block remove` left files on bare mount points alone](bugs/mounts/bug-a-removal-left-files-on-mount-points.md) | Such a removal waits until one of the disks is mounted, or for `--force`. |
| [A directory's rename waited for an unrelated partition](bugs/store/bug-a-rename-waited-for-an-unrelated-partition.md) | Such a rename takes a second, and a listing of its tree. A tree that never stops changing still waits. |
| [A renamed file lost what was mounted on it](bugs/names/bug-a-renamed-file-lost-what-was-mounted-on-it.md) | The look-up that meets such a file gives `EINTR`. The mount remembers a name for each file that the kernel holds, and reads the mount tables when it finds one under a new name. It needs `CAP_SYS_ADMIN` and a writable mount. It can miss a bind that was made a moment ago, or whose file was last used by another hard link. |
| [A renumbering was told only once](bugs/backup/bug-a-renumbering-was-told-only-once.md) | Format and protocol: the file `store/renumbered`, and a field in a server's answer to a restore. |
| [The repair after an accepted loss named nothing](bugs/blocks/bug-a-repair-after-an-accepted-loss-named-nothing.md) | That repair reads all the data. |
| [A restore brought back a revoked credential](bugs/security/bug-a-restore-brought-back-a-revoked-credential.md) | One more small file for each metadata server. |
| [A restore expired the backup's trash](bugs/trash/bug-a-restore-expired-the-trash.md) | After a restore, entries stay up to twice as long. A directory's record has one more field. |
| [A restore filled the metadata disks](bugs/backup/bug-a-restore-filled-the-metadata-disks.md) | A restore to a backup leaves no trace of the metadata that the disks had after it began. |
| [`trash restore` followed a link that had taken a deleted directory's name](bugs/trash/bug-a-restore-followed-a-link-that-took-a-deleted-name.md) | A path that ends in a link takes one more request for each directory above it. |
| [A restore freed files that had moved on later disks](bugs/backup/bug-a-restore-freed-files-that-had-moved-on-later-disks.md) | One stored counter for each block server, and one more transaction for each server in a sweep. |
| [`trash restore` exited with 0 for a tree whose scratch directory came back empty](bugs/trash/bug-a-restore-kept-quiet-about-scratch.md) | A directory without a policy is named even if all that it had was directories with their own. |
| [`trash restore` kept quiet about two kinds of gap](bugs/trash/bug-a-restore-kept-quiet-about-two-gaps.md) | Expiries write a directory's record up to 16 times in each length of its policy. Where files are deleted all the time, a restore without `--since` exits with 1. |
| [A restore of crashed servers went back unasked](bugs/backup/bug-a-restore-of-crashed-servers-went-back-unasked.md) | Some copies of running servers now need `--to backup`. |
| [A restore of stopped servers' copies on new machines forgot revocations](bugs/security/bug-a-restore-of-stopped-copies-on-new-machines-forgot-revocations.md) | Once every metadata server's machine has been replaced, the next restore needs the authority, even if its backup is later. |
| [A restore on new machines forgot later revocations, in silence](bugs/security/bug-a-restore-on-new-machines-forgot-revocations.md) | Such a restore can no longer be run just anywhere. |
| [A restore exited with 0 without having seen every file](bugs/backup/bug-a-restore-read-only-a-sample.md) | A restore reads one copy of all data before anything is served, which takes hours on full disks. Block servers hold a second index in memory meanwhile. `backup begin` reads no data any more. |
| [A restore took an earlier night's metadata](bugs/backup/bug-a-restore-took-an-earlier-nights-metadata.md) | The manifest and the protocol grew. A restore reads the saved partitions twice, and needs block servers. `begin` scans the arenas twice, and each block server reads its journal and 64 MiB. |
| [A restore of stopped servers took empty or older block disks](bugs/backup/bug-a-restore-took-empty-block-disks.md) | One new call. Such a restore reads some hundreds of pieces, and a million extents of each partition at most; for format 2 it reads each saved partition once more. A file that was lost before the backup, and that fsck has not given up, may make it need `--accept-loss`. |
| [`trash restore` exited with 0 for part of a tree, or the wrong one](bugs/trash/bug-a-restore-was-partial-in-silence.md) | New last fields in a directory's record and in a listing. Eviction, and the expiry of a deleted tree, write the directory's record. |
| [A revocation without a file missed a fast clock's credential](bugs/security/bug-a-revocation-missed-a-fast-clocks-credential.md) | One more small file for each name. |
| [A rotten file in the trash stopped every backup](bugs/trash/bug-a-rotten-file-in-the-trash-stopped-backups.md) | None. |
| [A salvage could restore a filesystem that was in use](bugs/backup/bug-a-salvage-restored-beside-mounts.md) | Such a salvage waits a few seconds longer. |
| [A sandbox did not stop `trash restore`](bugs/trash/bug-a-sandbox-did-not-stop-a-restore.md) | One more look-up for each entry. An older `paddock` cannot restore through a newer mount. Restoring a block device needs `CAP_MKNOD`. |
| [A create's last try emptied a file that its caller might not write](bugs/permissions/bug-a-second-create-emptied-a-forbidden-file.md) | In that race such callers get `ESTALE` even if the open was allowed. A refusal by SELinux or AppArmor, or by a Landlock that root entered without `no_new_privs`, can still come after the truncation. |
| [A second part passed for a write's first](bugs/writes/bug-a-second-part-passed-for-a-writes-first.md) | None. |
| [A restore that was run again took older versions for missing ones](bugs/trash/bug-a-second-restore-missed-older-versions.md) | A restored file's record grows by its name. |
| [A restore that was run again said that data was lost](bugs/backup/bug-a-second-restore-missed-the-pins.md) | A block server that starts late on its copy waits while any partition has no leader. |
| [A second writer's empty file replaced a good one](bugs/fences/bug-a-second-writers-empty-file-replaced-a-good-one.md) | A new list in the inode, of at most the live mounts that have the file open and one that is fenced. |
| [A server on a busy copy went unseen](bugs/backup/bug-a-server-on-a-busy-copy-went-unseen.md) | None. |
| [A metadata server ran on without its directory](bugs/store/bug-a-server-ran-on-without-its-directory.md) | None. |
| [A shared map went back in time](bugs/maps/bug-a-shared-map-went-back-in-time.md) | A mapped file gives back its delegation after an unlock, and its first map takes one more commit. Nobody can know whether the dead node had stored, so its death within about half a second of a query also ends the database's other users. Three fields in the inode's record, and three in requests. |
| [A shell wrote on after it had lost its lock](bugs/locks/bug-a-shell-wrote-on-after-losing-its-lock.md) | One pass over all descriptors at such a rejoin or start. A process that merely has the file open is barred too, until it closes it. Heirs that the mount may not trace are not found. |
| [A short outage expired the trash](bugs/trash/bug-a-short-outage-expired-the-trash.md) | One more call to a slow partition. |
| [A sliver's copy ended a save early](bugs/fences/bug-a-sliver-ended-a-save-early.md) | None. |
| [A squashed root's stat dropped other users' names](bugs/permissions/bug-a-squashed-roots-stat-dropped-names.md) | One reading of a stack for each step of a squashed root into a directory where it lacks any right. A mount that cannot read stacks still has the bug. |
| [A stalled leader went on renewing leases, and its successor fenced every mount](bugs/fences/bug-a-stalled-leader-went-on-renewing.md) | Mounts repeat their renewals while the store takes over a tenth of a lease to answer. No silence counts meanwhile. |
| [A stalled log output had every mount fenced](bugs/fences/bug-a-stalled-log-fenced-every-mount.md) | A stalled log drops what comes after 4,096 lines, and says how many. |
| [A stat waited for a reader's page](bugs/mounts/bug-a-stat-waited-for-a-readers-page.md) | One notice for each such reply. |
| [A touch vouched for a dead mount's file](bugs/fences/bug-a-touch-vouched-for-a-dead-mounts-file.md) | A new field in `SetAttr`. |
| [A truncation over NFS kept the setuid bit](bugs/gateways/bug-a-truncation-over-nfs-kept-setuid.md) | A client that is root, on an export that does not squash it, clears the bits too. |
| [A directory that was twice private hid what was deleted in between](bugs/trash/bug-a-twice-private-directory-hid-its-trash.md) | Such a directory's record is larger, within the same bound. |
| [A witness went back together with the disk that it answered for](bugs/blocks/bug-a-witness-went-back-with-its-server.md) | Where metadata and block servers share three failure domains, one that boots while another is down waits for it, or for `paddock meta vouch`. Nothing that is up can tell that from the run above. Two new fields in an exchange of marks. An abandoned history takes room until it is deleted. |
| [A write failed after its own truncation](bugs/writes/bug-a-write-failed-after-its-own-truncation.md) | None. |
| [Absent servers, pinned room and a repack emptied the trash](bugs/trash/bug-absent-servers-emptied-the-trash.md) | The trash gives way 3 s later for block servers, and 10 s later for metadata servers. One new call, and one new field in a block server's description. |
| [A filesystem that had grown did not outlast every minority](bugs/blocks/bug-added-servers-brought-no-replicas.md) | With the defaults, added servers bring safety, and neither speed nor room. One new field in `cluster.json`. |
| [Added metadata servers could not be renumbered](bugs/store/bug-added-servers-could-not-be-renumbered.md) | One more field in the stored roster, and one in the messages between servers. |
| [An earlier pass cleared a loss that had been found](bugs/blocks/bug-an-earlier-pass-cleared-a-found-loss.md) | Two stored fields, and one in a message. |
| [An earlier writer overwrote a running program](bugs/reads/bug-an-earlier-writer-overwrote-a-running-program.md) | Two more commits for each saving of an executable file, the first of which its `write` waits for. A refused start takes a few seconds, or a lease beside a dead node. |
| [A program that mapped a file early was never woken](bugs/maps/bug-an-early-mapper-was-never-woken.md) | A pass over the mount's open files twice a second, in memory. |
| [An election left full devices uncompacted until the daily scrub](bugs/blocks/bug-an-election-stopped-compaction-of-full-devices.md) | One more question to each block server every 20 s, and one listing for each term in which it is cramped. |
| [An empty server spread a later roster after a restore](bugs/backup/bug-an-empty-server-spread-a-later-roster.md) | None. |
| [An estimate of room raced with compactions](bugs/blocks/bug-an-estimate-of-room-raced-with-compactions.md) | Each estimate looks at every table's bounds. |
| [An exclusive create made its file, and gave `EEXIST`](bugs/names/bug-an-exclusive-create-was-made-twice.md) | None. |
| [An exec waited for its own close](bugs/reads/bug-an-exec-waited-for-its-own-close.md) | One more reading of `/proc` for a close that fails, or may have stores to fetch. |
| [An index told of a dropped log](bugs/writes/bug-an-index-told-of-a-dropped-log.md) | The mount cannot know which map tells of which file. Such a loss makes the users of every database that is being used on that node open it again. |
| [An `msync` without room dropped earlier writes](bugs/maps/bug-an-msync-without-room-dropped-earlier-writes.md) | None. |
| [`trash restore` kept quiet about a scratch directory that `rsync` had emptied](bugs/trash/bug-an-mtime-hid-that-scratch-was-emptied.md) | The record of such a directory grows by some 30 bytes. |
| [An NFS listing failed beside a rename](bugs/gateways/bug-an-nfs-listing-failed-beside-a-rename.md) | None. |
| [An NFS lock was reclaimed after another node had held it](bugs/gateways/bug-an-nfs-lock-was-reclaimed-after-another-holder.md) | No lock outlasts a restart of the NFS server. |
| [The kernel judged by an old mode on a mount without handles](bugs/permissions/bug-an-old-mode-bound-a-mount-without-handles.md) | One more thread after another node's `chmod`, on such mounts. A directory that the mount's user can reach in neither way is still exposed. |
| [An old wait for credit cut the next one short](bugs/blocks/bug-an-old-wait-for-credit-cut-the-next-short.md) | While credit cannot return, each write that follows such a lull waits again. |
| [An older filesystem kept too few replicas as servers were added](bugs/store/bug-an-older-filesystem-kept-too-few-replicas.md) | An older filesystem with more metadata servers than replicas may be given more after its upgrade, so that each server holds all of the metadata. `"replicas_grow": false` prevents that. |
| [Under an older kernel, `msync` told of no loss](bugs/maps/bug-an-older-kernels-msync-told-of-no-loss.md) | None. |
| [A directory that was opened showed the trash below it](bugs/trash/bug-an-opened-directory-showed-its-old-trash.md) | A private directory's record grows by a few dozen bytes with each new mode or owner, 16 times at most. |
| [The outage of a partition without trash renewed no other's](bugs/trash/bug-an-outage-without-trash-renewed-none.md) | One small write every 5 s in every partition, once there is a trash. What is in the trash at the upgrade may be kept for its full time once more. |
| [A copy that had nowhere to go held up the rebuild of another](bugs/blocks/bug-an-unmovable-copy-held-up-another.md) | None. |
| [A revocation that was not saved was confirmed](bugs/security/bug-an-unsaved-revocation-was-confirmed.md) | None. |
| [An untraced `sendfile` was published in steps](bugs/writes/bug-an-untraced-sendfile-went-in-steps.md) | One visit for each descriptor that an untraced caller writes 64 KiB through, and two readings of `/proc` for each such call. In one run on a busy machine, 4,000 such writes took 3.1 s, against 2.0 s. |
| [A mount that may not trace misled a squashed root](bugs/permissions/bug-an-untracing-mount-misled-a-squashed-root.md) | Such containers need the capability. A mount that another user makes with `allow_other` is not refused, and still misleads root. |
| [An upgrade from format 1 revived an abandoned history](bugs/backup/bug-an-upgrade-revived-an-abandoned-history.md) | One new last field in each boot of a lineage. |
| [Another mount renamed a file that had lost writes](bugs/names/bug-another-mount-renamed-a-file-that-lost-writes.md) | One byte in each inode, in a new last field, and one new call. |
| [Another node overwrote a running program](bugs/reads/bug-another-node-overwrote-a-running-program.md) | A commit when a node starts a program that it is not running yet, and one after the last has ended. One more scan for each open for writing. A dead node's programs cannot be overwritten for a lease. |
| [Anybody could link any file over NFS](bugs/gateways/bug-anybody-could-link-a-file-over-nfs.md) | Over NFS, an owner gets `EPERM` for a link in a shared directory to a file that its other writers may not write. |
| [`backup end` forgot what the backup began without](bugs/backup/bug-backup-end-forgot-what-it-began-without.md) | Format: a field in the backup's record. `backup end` may fail for copies that happen to be whole. |
| [Block servers that restarted waited for metadata servers that were drained](bugs/blocks/bug-block-servers-waited-for-drained-servers.md) | One new last field in the map. |
| [Bare mount points passed for disks in a container](bugs/mounts/bug-bound-mount-points-passed-for-disks.md) | Whoever replaces a disk by a differently named subdirectory of another must give it another path. One new last field in a block server's record, and one in its description. |
| [Calls waited without bound for lent names](bugs/permissions/bug-calls-waited-for-lent-names.md) | Each directory along a path is a request to the mount again, which answers from its cache. |
| [Twenty changes of a show's ACL hid its trash from the crew](bugs/trash/bug-changes-of-an-acl-hid-the-trash.md) | A `chmod` of such a directory compares its 16 guards. |
| [Copies served before a restore](bugs/backup/bug-copies-served-before-a-restore.md) | The note has a third line. If most metadata servers lose their notes and restart during a backup, they wait for `restore --to latest`. |
| [Crossed direct reads waited for each other](bugs/maps/bug-crossed-direct-reads-waited-for-each-other.md) | None. |
| [Room that was set aside for dead mounts refused a write](bugs/fences/bug-dead-mounts-credit-refused-a-write.md) | On disks that are about to fill, a write may wait for a renewal, or for a dead mount's lease, before it gets `ENOSPC`. |
| [Each dead writer cost a scan of every extent](bugs/fences/bug-each-dead-writer-cost-a-scan.md) | A lone scan takes longer, so a lone dead writer's room returns later. The request for a page names several arenas. |
| [Each try to rejoin began its wait again](bugs/fences/bug-each-rejoin-began-its-wait-again.md) | None. Such a mount still needs more than one try. |
| [The bytes of an emptied file missed the trash](bugs/trash/bug-emptied-bytes-missed-the-trash.md) | A row for each name, up to 1,024. |
| [On full disks `ENOSPC` took a lease to come](bugs/fences/bug-enospc-took-a-lease-to-come.md) | One new notice for each copy of a tenure. The last write still waits for the others' next renewal, or for the fence of a mount that has just died. |
| [fsck made lost+found without a trash, and gave deleted files no path](bugs/trash/bug-fsck-ignored-the-trash.md) | None. |
| [Full disks dropped bytes that calls had counted](bugs/store/bug-full-disks-dropped-counted-bytes.md) | While room is short, such a write-back waits for a publication. |
| [On full disks a writer waited for credit that could not return](bugs/blocks/bug-full-disks-kept-a-writer-waiting-for-credit.md) | Credit that could not return was refused to writers, until it [no longer needed a seal](bugs/fences/bug-enospc-took-a-lease-to-come.md). |
| [Two guesses for untraced callers showed](bugs/writes/bug-guesses-for-untraced-callers-showed.md) | An untraced write through the kernel's pages takes the file's delegation if it is the first since a `stat`. |
| [Holes that were exact to the byte made ordinary tools zero or miscopy data](bugs/writes/bug-holes-finer-than-a-block-misled-tools.md) | A sparse copy carries up to 128 KiB of zeros at each edge of a hole. |
| [A block server whose reads hung passed for well](bugs/blocks/bug-hung-block-reads-passed-for-well.md) | A lock is taken twice more for each read. A disk whose queue is 10 s long counts as hung. |
| [Snapshots from a block disk's last second took the only copies of new files](bugs/blocks/bug-last-second-snapshots-took-new-files.md) | A restart reads every partition once for each such arena of the server. While a partition is down, the server is used 3 s later, and unchecked. |
| [Lost locks slowed every other task](bugs/locks/bug-lost-locks-slowed-every-other-task.md) | None. |
| [A million open files stopped all freeing](bugs/writes/bug-many-open-files-stopped-all-freeing.md) | One more field in a message. |
| [More replicas filled the disks, and could crowd a rack](bugs/store/bug-more-replicas-filled-disks-and-crowded-a-rack.md) | A few bytes for each partition in each report. Until there is room, or another rack, the filesystem does not outlast every minority of its servers. |
| [New files had every copy on disks that were only mount points](bugs/blocks/bug-new-files-went-to-bare-mount-points.md) | If every block disk is lost at once, writes wait until `fsck --repair` has recorded the loss, or the damaged files are deleted. Three new last fields in a block server's record, and one in its status. |
| [The NFS export believed any user](bugs/gateways/bug-nfs-believed-any-user.md) | The operator must name the workstations. macOS needs the mount option `resvport`. |
| [NFS confirmed writes that a fence had dropped](bugs/gateways/bug-nfs-confirmed-lost-writes.md) | Each NFS write waits for a publication. |
| [NFS let in those whom an ACL kept out](bugs/gateways/bug-nfs-ignored-acls.md) | Each use of an inode that has an ACL makes requests of the mount, and root's read /proc twice. Over NFS only one of an ACL's groups has its rights. |
| [NFS let an outsider make a setgid program](bugs/gateways/bug-nfs-let-an-outsider-make-a-setgid-program.md) | A member of both groups is refused too, since the server does not say who asks. |
| [NFS listings skipped and repeated files that nobody had touched](bugs/gateways/bug-nfs-listings-skipped-and-repeated.md) | A SHA-256 for each listed name, and 10 to 25 MB a mount. Offsets need 64 bits, as inode numbers do. |
| [The option nosymfollow was refused](bugs/mounts/bug-nosymfollow-was-refused.md) | None. |
| [Disks that all went back by a few seconds were believed](bugs/writes/bug-notes-were-five-seconds-behind.md) | Each commit waits for a second sync, of one sector. A disk that lacks only its last write is known to be old, and is refilled. If most of a partition's disks do, it waits for a restore or a salvage. |
| [Old copies of block disks took the only copies of new files](bugs/blocks/bug-old-block-disks-took-the-only-copies.md) | A new kind of record in a block server's journal, of 17 bytes a sync, and a sync a minute on an idle disk. One transaction a second while anything is written. New last fields in a server's record and description. |
| [One damaged store sent a restore back to the backup, unasked](bugs/backup/bug-one-damaged-store-sent-a-restore-back.md) | On new machines, a few more restores of running servers' copies need `--to backup`. |
| [One fast clock expired the trash](bugs/trash/bug-one-fast-clock-expired-the-trash.md) | One call to each metadata server in a pass that finds something expired, and a second's wait if one is silent. |
| [One refused write failed an open file for good](bugs/store/bug-one-refused-write-failed-an-open-file.md) | None. |
| [One slow clock expired the trash](bugs/trash/bug-one-slow-clock-expired-the-trash.md) | A delete under a policy reads one more key. Each leader asks each metadata server for its time once a minute. |
| [One unlock excused a map for good](bugs/maps/bug-one-unlock-excused-a-map-for-good.md) | A turn under one shared lock is taken for a lock that is only kept. It gets `SIGBUS` if stores are lost meanwhile. |
| [Healthy servers held elections under load](bugs/store/bug-overload-brought-elections.md) | A leader that dies while a server is overloaded is replaced after up to 4 s, and not 0.4. One new last field in a report. |
| [Overload stalled every caller, however little it asked](bugs/store/bug-overload-stalled-every-caller.md) | An overloaded server batches less, and did about a quarter fewer files. The writers that overload it still wait, for 10 s a file at the median. A leader that falls silent just after another reply is left up to 0.4 s later. |
| [Overwritten bytes kept their room](bugs/blocks/bug-overwritten-bytes-kept-their-room.md) | An overwrite reads up to eight more extents. One that leaves a sliver takes three more calls, a read and a store, and moves the mtime even if its mount dies before the rest. |
| [Two pauses of a follower made the next failover take 4 s](bugs/store/bug-pauses-passed-for-overload.md) | For 5 s after a late timer, a server reads a file of `/proc` for each thread ten times a second. Pauses of a busy server still count in part. |
| [An open backup filled the disks, and raised no alert](bugs/backup/bug-pinned-room-was-not-counted.md) | One more call to each copy of an arena that is compacted, and a new last field in its reply. |
| [Readers got bytes that were not the file's](bugs/fences/bug-readers-got-bytes-that-were-not-the-files.md) | A change waits for a held mount that maps the file, 4 s at most, and for an aborted one 2.5 s. A long read that meets a change is made twice, in a buffer of its length. A mount that maps a file which was once mapped for storing asks a server at each read. |
| [Recalls and the kernel waited for each other](bugs/reads/bug-recalls-and-the-kernel-waited-for-each-other.md) | Not timed by itself. |
| [Mount points that lacked nothing passed for disks](bugs/mounts/bug-refilled-mount-points-passed-for-disks.md) | Whoever gives up a disk for the directory under it must move the data to another path. One new last field in a block server's record, two in its description and one in its status. |
| [`paddock rm` and `trash` went round the kernel's checks](bugs/trash/bug-rm-and-trash-went-round-the-kernel.md) | `paddock rm` takes a transaction for each name, not for 200, so in one directory it is no faster than `rm`. One call leaves the protocol. |
| [Samba listed an old modification time](bugs/gateways/bug-samba-listed-an-old-time.md) | None known. |
| [seekdir lost its place](bugs/names/bug-seekdir-lost-its-place.md) | A seek hashes up to about 4,600 names. Offsets have 60 bits of hash, and 30 in a 32-bit program. One that is built without large-file support gets `EOVERFLOW` from `readdir`, as 64-bit inode numbers already gave it. |
| [After a rejoin, sendfile showed a lost lock's holder the next one's bytes](bugs/locks/bug-sendfile-showed-a-lost-locks-holder-the-next-ones-bytes.md) | A rejoin with lost locks looks at every process's descriptors once. The flag stays after the unlock, and needs no alignment here. |
| [Slow disks and links saved nothing](bugs/names/bug-slow-disks-and-links-saved-nothing.md) | During such a spell a writer may take 45 s to leave a disk that then hangs. |
| [A restore on standby machines forgot revocations](bugs/security/bug-standby-machines-forgot-revocations.md) | To go back to a backup from before the last restore needs the authority, or `--forget-revocations`, on the same machines too. |
| [Copies that were started on new machines never heard of later revocations](bugs/security/bug-started-copies-never-heard-of-later-revocations.md) | Where there are notes, a command reads them, and makes one more call to each founder. |
| [`status` forgot a lost file that came back from the trash](bugs/trash/bug-status-forgot-a-lost-file-in-the-trash.md) | `status` tells of the loss until the file has left the trash and a scrub has run. That holds up no backup, and is none of its `problems`. |
| [syncfs passed over stores to a map](bugs/maps/bug-syncfs-passed-over-stores.md) | On those kernels the mount holds a loop device, and `sync` waits for it. No signal ends that wait: the patience does, or the mount's death. A failure is always `EIO`, and the kernel logs it as the loop device's. Stores are also published about twice a minute, when the kernel writes the page by itself. |
| [The checks of a restore had gaps](bugs/backup/bug-the-checks-of-a-restore-had-gaps.md) | A restore of stopped servers waits 3 s for a block server that is down. Without sums, a device that was copied in part, or not at all, still passes. |
| [The kernel judged by an old ACL or mode](bugs/permissions/bug-the-kernel-judged-by-old-rights.md) | Each check against an ACL makes two requests and a notice. The first use of a node after another mount's `chmod` or `chown` starts a thread, and may ask a server once more. |
| [".." did not follow another node's move](bugs/names/bug-the-parent-did-not-follow-a-move.md) | Two more fields in the protocol's attributes. The first call in a moved directory waits for two questions about each directory above it. `getcwd` makes no request, so it shows the old path until some call has used the directory. |
| [The scrubber took a huge directory in one slice](bugs/blocks/bug-the-scrubber-took-a-directory-whole.md) | One more field in the cursor, and in a slice and its reply. |
| [The top directory's new owner could not chmod it](bugs/permissions/bug-the-top-directorys-new-owner-could-not-chmod-it.md) | That `chown` takes two renewals, or a lease beside a dead node. Its own kernel keeps the top directory locked meanwhile. |
| [The trash expired on a stopped farm, and early after a clock was set back](bugs/trash/bug-the-trash-expired-while-nobody-could-use-it.md) | One small write every 5 s in each such partition. On a farm that is stopped more often than the trash's time, entries go only when room is short. |
| [The trash gave users files that they could never reach](bugs/trash/bug-the-trash-opened-private-files.md) | Up to 16 guards in a directory's record. Moving a directory under a policy, and listing or restoring another user's file, read the directories above, and so need their partitions. Moves before the upgrade left no guards. |
| [The trash gave up too much, or nothing](bugs/trash/bug-the-trash-was-weighed-wrongly.md) | A pass sorts its entries. Each deleted hard link across partitions costs it a read, and 2 ms more of rest. |
| [`trash restore` did not follow a link to what was deleted](bugs/trash/bug-trash-restore-stopped-at-a-symbolic-link.md) | None. |
| [`trash set` did not return on a busy farm](bugs/trash/bug-trash-set-never-returned.md) | Setting an unchanged policy walks the tree. One new call between servers. It still waits for other `set`s that are under way. |
| [`trash restore` was silent about two more gaps](bugs/trash/bug-two-more-gaps-were-restored-in-silence.md) | Deletes of links beyond the limit conflict in one directory. A scratch directory that was lately emptied on purpose is named too. |
| [Two more ways showed a private trash](bugs/trash/bug-two-more-ways-showed-a-private-trash.md) | Moving a directory with subdirectories to another parent reads, and waits for, the partitions above its old place, even with no trash. |
| [Two quick renames detached mounts](bugs/names/bug-two-quick-renames-detached-mounts.md) | Those directories count as having mounts for 5 s, even after an unmount. The wait is bounded, so a look-up that is kept off its processor for a second can still detach them. |
| [Write-protecting a new file over NFS narrowed its ACL](bugs/gateways/bug-write-protecting-over-nfs-narrowed-an-acl.md) | Where the mode hides rights, that `chmod` gives `EPERM`, and so can the one that ends the copy of a read-only file. |
| [One long read took a mount far past its memory](bugs/mounts/long-read-keeps-to-the-mounts-memory.md) | One more question to a metadata server for each call that is read again. The call fails if the file is meanwhile truncated below the parts that the kernel has counted and its bytes are freed, since those parts have been overwritten by then. |
| [One long read had parts of two writes of its own mount](bugs/reads/one-long-read-sees-one-state-beside-a-local-writer.md) | A read of more than 1 MB that races a write on its own mount waits for a publication. |
| [What was saved through Samba shut out the rest of the crew](bugs/gateways/open-samba-shuts-out-the-crew.md) | A new file takes its read and write bits from its directory. |
| [The unit's mount could not be remounted, and held up logins](bugs/mounts/units-mount-was-not-remounted.md) | A service that relied on `After=remote-fs.target` must name the unit. |
| [A user could not make a whiteout](bugs/names/whiteout-needed-root.md) | None. |

# What the fixes since `f7c9a75` cost

The main job on an idle machine of 32 cores: 32 mounts, flat out for 10 s, three runs in turn with `f7c9a75`.

| Commit | Files a second | `f7c9a75` beside it | Slowest 1%, ms |
|---|---|---|---|
| `2b9dddc`: the kernel checks permissions, and no look-up is guessed | 1,927 / 1,975 / 1,910 | 4,151 / 4,479 / 4,515 | 101 to 103, against 42 to 47 |
| `eb273d4`: all the fixes but the last few | 1,738 / 1,521 / 1,676 | 3,661 / 4,022 / 4,118 | 107 to 123, against 47 to 61 |
| `5518a3a`: no name is lent to the kernel, and all the other fixes. The machine's host was busy. | 984 / 1,242 / 1,000 | 3,331 / 3,417 / 4,154 | 163 to 262, against 49 to 70 |
| `149ec30`: the fixes to maps, synced writes, rejoins and restores | 1,054 / 813 / 1,167 | 2,792 / 2,618 / 2,833 | 173 to 242, against 72 to 78 |
| `1eeb0c8`: the fixes to sizes, moved directories, releases and salvages. The host was busy in the first run. | 942 / 1,438 / 1,517 | 3,225 / 3,321 / 4,044 | 123 to 215, against 50 to 66 |

The fixes from `8049d3f` to `498cbee` cost the job nothing that we could measure: 1,368 / 1,485 / 1,498 files a second, against 1,362 / 1,449 / 1,461.

So most of the loss had come by the first of those commits, which adds a request for each directory of a path. The other fixes were not timed one by one.
On a busy machine, a second read of a file fell from 700 MB/s or more to 170, and a loop of `write` and `fstat` became 30 times slower.
An idle mount makes about one call a second for each lately written file that it has open.

The wire's protocol number is unchanged. A filesystem of `f7c9a75` can be upgraded one node at a time: `cases/upgrade-under-load-loses-nothing`.

| Fix | Cost in speed, availability or format |
|---|---|
| [A backup that copied the block servers first lost the files that compaction had moved](bugs/backup/bug-a-backup-of-block-servers-lacked-moved-files.md) | One byte in each row of the reverse map, and 16 for each of a piece's last eight moves, in a sixth field that an earlier release ignores and drops. Two messages have a new last field. One counter for each pair of arenas that compaction moves between, for 30 days. Each batch of discards looks for those counters. If there are any, it asks the servers of the destinations whether they have restarted, and if so reads their reverse maps. Space in a compacted arena waits while every copy of a destination is down, and after a real loss there until `fsck --repair` has run or the file is deleted. |
| [Metadata servers that started on a backup before any block server lost moved files](bugs/backup/bug-a-backup-that-started-first-lost-moved-files.md) | A sweep makes one more call to each copy. After a restore that left out a witness, every block server catches up again, and orphans and drains wait for a repair, even if nothing had moved. There are a new counter, an optional field in the witnesses' ledger, and two fields at the end of `block.Description`. An older release ignores them, and keeps the bug. |
| [A block server stayed shut until a founder returned](bugs/blocks/bug-a-block-server-waited-for-a-founder.md) | The address travels in the TLS handshake, as `addr1:`, which older servers ignore. It let [a revoked metadata server open a block server](bugs/security/bug-a-revoked-server-opened-a-block-server.md). |
| [A bound file, and an open directory, were freed under their users](bugs/names/bug-a-bound-file-was-freed.md) | Each renewal also lists the files that were looked up in the last 1.5 s, and a file that another node has just looked at is freed up to that much later. The kernel now forgets idle files, and looks up a forgotten name for one caller at a time. So during an outage the others outlast `SIGKILL` until the first has ended: `sigkill-ends-a-second-lookup`, which held at `f7c9a75`. |
| [A busy mount took minutes to rejoin, and still let some old calls through](bugs/fences/bug-a-busy-mount-took-minutes-to-rejoin.md) | A rejoin reads `/proc` once for each thread of the machine, and keeps looking at those that stay in a call, ever more seldom. A thread that gets almost no processor throughout a rejoin may have one new change refused. |
| [A bystander kept a killed task's stores](bugs/maps/bug-a-bystander-kept-a-killed-tasks-stores.md) | Any writer's release asks for the file's attributes, if stores are unpublished. |
| [A bystander's stat waited for the block servers](bugs/blocks/bug-a-bystanders-stat-waited-for-block-servers.md) | On such a mount, if storing takes over a second, a writer may see the file's times change between its `fstat` and its `close`. |
| [A call's append flags were ignored](bugs/writes/bug-a-calls-append-flags-were-ignored.md) | A reading of `/proc` for each write. On a saturated machine a write of 100 bytes took 30 to 48 µs, where it took 24 to 27. |
| [A change that was given up took effect later](bugs/locks/bug-a-change-that-was-given-up-took-effect-later.md) | - A signal ends a waiting change up to 0.5 s later than it did, or later still for 10 s after a link has been slow. - A change that is slow to arrive costs two more round trips. An unlock can wait for a partition other than its file's. - A truncation or a punch of many steps that is withdrawn stops between two of them. - Protocol: `CallID` has three more fields, and there is a new call, `Clock`. An older server ignores the fields, so it completes a withdrawn change where a newer one drops it. The mount still waits for that outcome. No format has changed. |
| [A change to a busy directory starved](bugs/permissions/bug-a-change-to-a-busy-directory-starved.md) | The keys of a change that waited and was then refused are not cached for 3 s more. No format or protocol changed. |
| [A chmod cleared another node's append](bugs/maps/bug-a-chmod-cleared-another-nodes-append.md) | A change to a file that is open for reading, and has grown, takes a visit. |
| [A close changed the times that fstat had shown](bugs/names/bug-a-close-changed-the-times-that-fstat-had-shown.md) | Such a `stat` takes as long as an `fsync`, and waits if the servers are away. |
| [A copy was published in steps](bugs/writes/bug-a-copy-was-published-in-steps.md) | A program that ignores a short count from these calls now meets one more often, and always with `O_SYNC`. A mount that cannot see the caller still publishes a copy in steps. |
| [A crash loop spoiled the restore that followed it](bugs/backup/bug-a-crash-loop-spoiled-a-restore.md) | Where the clock has gone back, a start passes 67 million writes that no witness heard of, and no longer 4 billion. A clock that was fast in the lost history [still has the old effect](bugs/backup/bug-a-fast-clock-spoiled-a-restore.md). |
| [A server in a crash loop was never rebuilt](bugs/blocks/bug-a-crash-loop-was-never-rebuilt.md) | A server that is cured after such a loop is taken back 30 s later. Meanwhile it is no source for others. A new leader starts the count again. No format or protocol changed. |
| [A shorter lease fenced mounts that had joined before an upgrade](bugs/fences/bug-a-cut-fenced-leases-from-the-last-release.md) | One write for up to a thousand such epochs. Do not shorten the lease in the same restart as the upgrade: nothing then knows the old length. |
| [A cut-off mount sent old pages](bugs/fences/bug-a-cut-off-mount-sent-old-pages.md) | In an outage of over 4 s, `sendfile` waits where it went on from its pages, and so does a map's first touch of a page that had been read ahead. A program that runs from a mount that has noticed a restore gets `SIGBUS`. Shedding also writes back dirty pages, so an outage that outlasts the patience now drops a map's unsynced stores, with `EIO` (`unsynced-store-outlasts-a-long-outage`). |
| [A link's target that was damaged in memory went unnoticed](bugs/blocks/bug-a-damaged-link-target-went-unnoticed.md) | Five optional bytes in the inode, which an earlier release ignores and drops. Times and extended attributes [got theirs later](bugs/blocks/bug-damaged-times-and-attributes-went-unnoticed.md). A request has none before it is encoded. |
| [A dead node followed its directory](bugs/locks/bug-a-dead-node-followed-its-directory.md) | A directory that another node has moved gets a second node if its old name is reused and removed here first, so its `flock` [may then not exclude](bugs/names/open-moved-directories-get-new-nodes.md). |
| [A directory's ctime stayed in the future](bugs/names/bug-a-directorys-ctime-stayed-in-the-future.md) | That one change writes the directory's record, so others that are under way there run again. |
| [A directory's time stayed in the future](bugs/names/bug-a-directorys-time-stayed-in-the-future.md) | If servers' clocks differ by over a second, a directory's times can go back, as a file's do. Protocol: such a change has one more byte, the version of its rule, which an older leader ignores. The log and the stored time are as before. |
| [A metadata disk's last second was lost](bugs/store/bug-a-disks-last-second-was-lost.md) | - A commit waits for the slowest of three replicas and not the second, for 20 ms at most. After that, and while a replica is down, it waits for one more round of syncs, on other metadata servers and on block servers. - An election takes one more such round. - With one of three metadata servers down, changes wait unless half of the block servers that are witnesses are up, or an operator vouches. - Envelopes, reports and the status have new fields at their ends, which an older server ignores. A report says whether its server attests, and the acknowledgements of one that does not are taken as before. |
| [A mount whose name was taken lost its open files](bugs/fences/bug-a-displaced-mount-lost-its-open-files.md) | Such a mount makes one call a second until it is unmounted, and counts as any held mount does. |
| [A domain with its server's name was ignored](bugs/blocks/bug-a-domain-with-its-servers-name-was-ignored.md) | A field at the end of each. An older leader drops it, until the server next starts. |
| [A drain overlooked arenas that had no record](bugs/backup/bug-a-drain-overlooked-forgotten-arenas.md) | A drain waits for the sweep of any deleted arena that the server still holds. After a salvage or a restore it may wait for `fsck --repair`, and says so. |
| [A drain beside a dead server stopped all writes](bugs/blocks/bug-a-drain-stopped-all-writes.md) | An order to drain or remove first probes every server, which takes a second at most, or four if it is refused. |
| [A failed asynchronous write truncated the file](bugs/writes/bug-a-failed-asynchronous-write-truncated-the-file.md) | Each `ftruncate` reads its caller's call in `/proc`. The kernel does not ask for the attribute again after a write through its pages or an allocation. An unseen caller's `ftruncate` to the kernel's size then gets `ESTALE` if another node has resized the file, and otherwise leaves the file's times alone. |
| [A failed change went on waiting at its server, and took effect later](bugs/writes/bug-a-failed-change-went-on-waiting-at-its-server.md) | A change that waits or works for over 0.4 s at its server is run again, after two more round trips, with twice the time. For 10 s after that, a signal takes that much longer to end a change whose server does not answer. Reads of a key wait behind a commit that is that slow. No message or format has changed. An older server still looks at no deadline. |
| [A failed msync's store was published later](bugs/maps/bug-a-failed-msyncs-store-was-published-later.md) | Such a sync or close waits for one publication before it fails. |
| [A read that failed was taken for a damaged store](bugs/store/bug-a-failed-read-was-taken-for-damage.md) | A sector that stays unreadable now stops a metadata server, and an operator must replace the disk. It used to refill itself. |
| [A synced write that had failed landed later](bugs/writes/bug-a-failed-synced-write-landed-later.md) | If the file has changed, the node's other unpublished writes to it are dropped too, and their writers get `EIO`. |
| [A synced write that failed reported its first parts as written](bugs/writes/bug-a-failed-synced-write-reported-its-first-parts.md) | The bytes of a synced direct write of several parts are copied out of its caller twice. |
| [After a salvage, block servers refused every token](bugs/backup/bug-a-fast-clock-kept-writes-out-after-a-salvage.md) | One more field at the end of `block.Description`. A block server of an older release does not give it, and still needs a restart. |
| [A clock that had been fast took away the grace of unlinked files](bugs/writes/bug-a-fast-clock-took-away-the-grace-of-unlinked-files.md) | The last unlink of a file reads one more key, which an older release ignores. Those in the first second after the step still have no grace. |
| [A fenced write was published by a later map](bugs/maps/bug-a-fenced-write-was-published-by-a-later-map.md) | On that mount, stores to a map of the file fail until the old descriptor is closed. |
| [A follower of a log read zeros, before Linux 6.6](bugs/reads/bug-a-follower-read-zeros-on-older-kernels.md) | Before Linux 6.6, a file that is open and has been read takes half a second to show each growth from another node, even if its last page has not been read. A follower beside a local appender now waits as long at nearly every read. With the older code path forced on Linux 7.3, `no-end-beside-a-local-append` met 24 ends of file where it had met 470, which is too few for a verdict. |
| [A follower of a log tore its appends, and read wrong bytes](bugs/writes/bug-a-follower-tore-appends.md) | A synced append of over 1 MB through io_uring is now published in parts, as one with `RWF_DSYNC` is. |
| [A forced unmount left attributes in the kernel](bugs/mounts/bug-a-forced-unmount-left-attributes-in-the-kernel.md) | A mount that was in use a moment ago stays in place for up to 2.5 s after it is told to stop. |
| [A forced unmount published part of a write](bugs/mounts/bug-a-forced-unmount-published-part-of-a-write.md) | One `poll` for each write. |
| [`futimens` deadlocked with a rename once the kernel had shed its names](bugs/names/bug-a-forgotten-name-deadlocked-futimens.md) | On most kernels, a mount that is killed while that notice waits for a page that is being read does not end until its connection is aborted. |
| [A read of many extents starved beside writers](bugs/reads/bug-a-fragmented-read-starved-beside-writers.md) | An optional field, which an older server ignores. A read of over 32,768 extents that are rewritten all the while could still starve, [until later](bugs/reads/bug-a-read-of-more-extents-than-a-reply-starved.md). |
| [A full device stayed full](bugs/blocks/bug-a-full-device-stayed-full.md) | 64 MiB of each device, or a 32nd of a small one, and more compaction on nearly full servers. A device that an older release has filled has no reserve until 1 MiB comes free, or a server is added. |
| [A full leader kept its lead](bugs/store/bug-a-full-leader-kept-its-lead.md) | A server whose state stalls for 10 s under load also hands over its leads, and gets them back after its probation. |
| [A half-done truncation kept its space](bugs/blocks/bug-a-half-done-truncation-kept-its-space.md) | An optional field in the scrubber's request. The space waits for the scrubber's next pass. |
| [A held mount's open files were freed under it](bugs/fences/bug-a-held-mount-lost-its-open-files.md) | Beside a held mount, space comes back up to 3 s later. |
| [After a hiccup, `status` had sound servers catching up](bugs/blocks/bug-a-hiccup-left-servers-catching-up.md) | `status` takes 2 s while a server is really catching up. |
| [A killed repair left a file with another's bytes unlisted](bugs/blocks/bug-a-killed-repair-left-a-file-unlisted.md) | A new call, and a counter for each such file until then. A repair that is killed just after printing has its files listed twice. |
| [A killed task's appends landed in its rerun's output](bugs/writes/bug-a-killed-tasks-appends-landed-in-its-reruns-output.md) | A task that is killed in a slow `close` can lose its last, unconfirmed lines of a log that other nodes are writing. Format: an inode has one more field, `EmptiedAt`, which an older server drops. Protocol: `PublishRequest` has one more, without which an older server applies the stricter condition. |
| [A killed task's stores landed on its rerun's output](bugs/maps/bug-a-killed-tasks-stores-landed-on-its-reruns-output.md) | A release that leaves stores asks for the file's attributes. Protocol: `Attr` has one more field, `EmptiedAt`. Without it, from an older server, only the sizes are compared. |
| [A killed task's writes landed over its rerun's](bugs/writes/bug-a-killed-tasks-writes-landed-over-its-reruns.md) | If a task is killed in a slow `close` of a file that other nodes are changing too, the other writers of that file on its node get `EIO`. Protocol: `PublishRequest` has one more field, which an older server ignores. |
| [A killed writer held up the locks that were taken after it](bugs/locks/bug-a-killed-writer-held-up-later-locks.md) | None. A lock that was held when the writer was killed still waits, since nothing says whose writes it covers. |
| [A large overwrite starved beside a writer](bugs/writes/bug-a-large-overwrite-starved-beside-a-writer.md) | `PublishRequest` has an optional field, which only a join fills. An older server ignores it and compares the version. |
| [A look-up that raced a rename still detached mounts](bugs/names/bug-a-late-check-detached-a-parked-directory.md) | More calls get `EINTR`. If a directory moves twice in 30 s, look-ups of the name between read the mount tables for that long. For callers outside the mount's PID namespace it is still a race, since their requests cannot be told apart. |
| [A reply that was taken late kept a renamed name for 2 s](bugs/names/bug-a-late-reply-kept-a-pinned-name.md) | Every rename of a directory reads the mount tables before it asks the server, and no longer meanwhile: about 3 ms. If it has mounts, calls through its parents wait for it, up to 0.25 s at each step. |
| [A late reply took back a size](bugs/maps/bug-a-late-reply-took-back-a-size.md) | If another node lengthens a file within 10 s of a change here, the next `stat` or `open` takes one more visit. On a mount in its own PID namespace, the next `utime` or `link` may wait half a second. |
| [A later mount of the same name hid a waiting rejoin from a fence](bugs/fences/bug-a-later-mount-hid-a-rejoin-from-a-fence.md) | Each `paddock fence` makes one more read. For a name that was unmounted it reads the list of epochs, and commits once for each that was fenced in the last hour. |
| [A later list of servers outlived a restore](bugs/backup/bug-a-later-roster-outlived-a-restore.md) | After a cold start, a newer list spreads only once its holder has heard from its witnesses. |
| [A leader that was cut from the block servers stopped all writers](bugs/blocks/bug-a-leader-cut-from-the-block-servers-stopped-all-writers.md) | One new call between servers. While the route stays bad the server is tried again every few minutes, and each time no arena is lent for about 10 s. A leader that is cut from only some block servers still takes them for lost. |
| [A link that had just turned slow refused a rejoin](bugs/fences/bug-a-link-that-turned-slow-refused-a-rejoin.md) | A leader's clock that falls behind by less than a round trip can hide a fence from a rejoin. That now counts from four renewals before the fence, and not from one. |
| [A live namesake, or one with another credential, hid a waiting rejoin from a fence](bugs/security/bug-a-live-namesake-hid-a-rejoin-from-a-fence.md) | Each `paddock fence` first reads the list of epochs. Its extra commits went with [a later fix](bugs/fences/bug-many-later-mounts-hid-a-rejoin-from-a-fence.md). |
| [A writer on the reader's own mount starved a read of many extents](bugs/reads/bug-a-local-writer-starved-a-read-of-many-extents.md) | Those writes are published up to 2 s sooner than otherwise, as whole calls. The case's reads take 5 to 10 s on a busy machine. If every publication takes over 2 s, such a read could still starve, [until later](bugs/reads/bug-slow-publications-starved-a-read-of-many-extents.md). |
| [A lock left the kernel an old size](bugs/locks/bug-a-lock-left-the-kernel-an-old-size.md) | The first lock after a file has shrunk waits for one look at the kernel's size, and for half a second at most. |
| [A lock that gave EBADF stayed held](bugs/locks/bug-a-lock-that-gave-ebadf-stayed-held.md) | Two readings of `/proc` for each `fcntl` lock. In its own PID namespace, the mount also refuses a lock if it was a duplicate that was closed, since that sends it the very same request. Such a program could not have relied on its lock, which the same close would have dropped a moment later. And it misses a close that reaches it before the call does. |
| [A lock that gave EIO stayed held](bugs/locks/bug-a-lock-that-gave-eio-stayed-held.md) | One owner's threads now take turns for the reading of the attributes too. |
| [A long truncation was seen half done, and starved beside writers](bugs/writes/bug-a-long-truncation-was-seen-half-done.md) | An optional field in the inode, of one byte when empty. A server or a caching mount of an earlier release ignores it, and shows the steps as before. Writers wait for the steps. If the call fails between them, the hidden extents take space until the file is next written, [scrubbed](bugs/blocks/bug-a-half-done-truncation-kept-its-space.md) or removed. |
| [A lost lock did not bar sendfile](bugs/locks/bug-a-lost-lock-did-not-bar-sendfile.md) | Until the old holder unlocks, closes or ends, [or the mount rejoins](bugs/fences/bug-a-lost-lock-killed-new-tasks.md), a bystander's map of that file gives `SIGBUS`, and its `sendfile` gives `EIO`. Its `read` works, unless that [goes through the pages](../docs/posix.md#reading) too. |
| [A lost lock killed new tasks](bugs/fences/bug-a-lost-lock-killed-new-tasks.md) | After a rejoin, the old holder can again be given pages that a bystander has loaded (`cases/locks/lost-lock-bars-sendfile-after-a-rejoin`). The kernel gives them to both or to neither. |
| [A map beside a synced write deadlocked the mount](bugs/maps/bug-a-map-beside-a-synced-write-deadlocked.md) | A copy and a goroutine for each reading. In that race the call waits 0.3 s, and an `RWF_APPEND` of `io_submit` goes unseen. |
| [A map in shared memory deadlocked the mount](bugs/maps/bug-a-map-in-shared-memory-deadlocked.md) | While such a reading has slept for a lock for over 0.1 s, the mount reads every process's status ten times a second. |
| [A memory map undid a hole](bugs/maps/bug-a-map-undid-a-hole.md) | A punch drops all the pages of a file that has any on that node. |
| [A memory map undid a plain write, before Linux 6.6](bugs/maps/bug-a-map-undid-a-plain-write-on-older-kernels.md) | Only before Linux 6.6: a write to a page that has been read since the last write mostly drops the file's pages, and can wait 4 ms. In the case, which races on purpose, writes are about six times slower. |
| [A memory map undid a synced write](bugs/maps/bug-a-map-undid-a-synced-write.md) | A synced write to a page that has just been read or mapped drops the file's pages, which are then read again. |
| [A memory map undid another node's stores](bugs/maps/bug-a-map-undid-another-nodes-stores.md) | - The mount keeps a copy of each loaded page of a file that is open `O_RDWR`. Beyond 256 MiB for one file, where it was 4 GiB, the file's pages are dropped and read again. - Once another node has changed the file, each piece of a write-back is read back, stored again and published by itself. - `OrIfExtents` can name a hole. An older server goes by the version alone, which only makes for more tries. |
| [A mapped page overwrote confirmed writes](bugs/maps/bug-a-mapped-page-overwrote-confirmed-writes.md) | A file that is both mapped and written on one node has its pages dropped every 0.4 s. A `stat` of a mapped file that has grown elsewhere waits 0.5 s. |
| [A map's last store gave way to an earlier write](bugs/maps/bug-a-maps-last-store-gave-way-to-an-earlier-write.md) | Part of the older bug is open again. A killed task's stores can land on any rerun that writes in place (`killed-tasks-stores-spare-its-rerun-in-place`), and on one that empties the file if the task's node could not reach the metadata servers at the release. |
| [A mount believed servers that had gone back](bugs/store/bug-a-mount-believed-servers-that-had-gone-back.md) | One small call from each mount every 2 s, and a round trip at each later connection to a metadata server. An older server does not know the call, which is passed over. A mount that is left running through a restore must be mounted again, where before it seemed to work. |
| [A trial of a backup at a retired founder's address stopped live mounts](bugs/backup/bug-a-mount-trusted-a-retired-founders-address.md) | One more round trip at each connection to a retired founder's address. A mount that has not asked for the map since the removal, or that starts with the old address in its description, still trusts it. |
| [A mount was listed as rejoined too soon](bugs/reads/bug-a-mount-was-listed-as-rejoined-too-soon.md) | One more round trip for each rejoin, and one new field in a renewal. An older mount or leader has the bug. |
| [A moved directory that had mounts beneath it could not be renamed](bugs/names/bug-a-moved-directory-could-not-be-renamed.md) | One more `EINTR`. |
| [A FIFO or socket that had been renamed connected nobody](bugs/names/bug-a-moved-fifo-connected-nobody.md) | None of its own. |
| [A directory that moved while its mounts were sought lost them](bugs/names/bug-a-moving-bearer-was-taken-for-none.md) | None, but for the second look. |
| [A new mount fenced one that was still publishing, before Linux 6.18](bugs/maps/bug-a-new-mount-fenced-one-that-was-publishing.md) | There, mounting again after `umount -l` takes 10 s more while the old mount is in use. |
| [A scrubber's pass beside a down server forgot a loss](bugs/blocks/bug-a-pass-beside-a-down-server-forgot-a-loss.md) | One optional field in the scrubber's record. |
| [A pause detached what was mounted on the filesystem](bugs/names/bug-a-pause-detached-other-mounts.md) | Each directory of a busy path takes two requests where it took one; both are answered from the mount's memory. A `stat` eight deep took 221 µs for 137 µs. The main job's rate did not change by more than a busy machine's noise. Renaming or removing a busy directory no longer waits 2.5 s. |
| [A name was found after another node had renamed it](bugs/names/bug-a-pinned-name-outlasted-its-rename.md) | None now: this was not enough, and [the timeout has since gone](bugs/names/bug-a-late-reply-kept-a-pinned-name.md). |
| [A draft that had been published hid a later write](bugs/names/bug-a-published-draft-hid-a-later-write.md) | Such a read or `stat`, of a file that several nodes are writing, can wait for one commit. |
| [A quick start on an empty directory made the real disk old](bugs/store/bug-a-quick-empty-start-made-the-real-disk-old.md) | An emptied server that is cut off from most voters of some partition is not refilled until it hears them. |
| [A quota stopped a metadata server](bugs/store/bug-a-quota-stopped-a-metadata-server.md) | None. A server cannot see its quota coming, so it gives no `ENOSPC` ahead of it. |
| [A quota stopped block servers](bugs/store/bug-a-quota-stopped-block-servers.md) | A server cannot see its quota coming, so it keeps nothing back for its journal, which then waits for room. Set `--capacity` below the quota. |
| [A read into a memory map was lost](bugs/maps/bug-a-read-into-a-map-was-lost.md) | One reading of `/proc` for each open of a still file, and three for each read while a file is both mapped and open for writing on the mount. |
| [A read of more extents than a reply holds starved](bugs/reads/bug-a-read-of-more-extents-than-a-reply-starved.md) | An optional field in a request and in its reply, which the older release ignores. Such reads are slow: 4 s for 60,000 extents, and 10 to 37 s for 110,000, on a busy machine. |
| [A piece that could be read was called lost](bugs/blocks/bug-a-readable-piece-was-called-lost.md) | A piece that is rotten everywhere is read once more. |
| [A reader wasted a slow link](bugs/names/bug-a-reader-wasted-a-slow-link.md) | A read from a server that dies or stalls while it is sending goes to another copy after 0.6 s, not 0.3 s. No format or protocol changed. |
| [A mount lost its open files just after it rejoined, or behind one bad route](bugs/fences/bug-a-rejoined-mount-lost-its-open-files.md) | A rejoin delays a census by a tenth of a lease. The unlinked files of a held mount that dies are freed after a lease, and not 3 s. |
| [A relayed lease kept a dead process's lock](bugs/locks/bug-a-relayed-lease-kept-a-dead-holders-lock.md) | A bad route to the leader of partition 0 still fences the mounts that hold locks. |
| [A release passed over held mounts](bugs/fences/bug-a-release-passed-over-held-mounts.md) | A release takes up to 3 s longer after an election, and makes two more listings, 1.5 s apart, on a slow link. One new field in the list of epochs. A new leader of an older release does not send it, and has the bug. |
| [A release that waited for the leader undid a fence](bugs/fences/bug-a-release-that-waited-for-the-leader-undid-a-fence.md) | One more call for each mount that is released, and no change of protocol. With a leader that gives no ages, the bug remains. |
| [A removed block server took its name back](bugs/blocks/bug-a-removed-block-server-took-its-name-back.md) | Stop a server before its replacement starts elsewhere. While the recorded one is down, a namesake still counts as its replacement. |
| [A removal detached too many mounts, or too few](bugs/names/bug-a-removed-directory-and-its-mounts.md) | One stat a second for each parked directory. The first look-up of a directory that another node has removed reads the mount tables, if it had directories in it. |
| [A removed metadata server spoke for its successor](bugs/store/bug-a-removed-server-spoke-for-its-successor.md) | Two fields at the end of each envelope. An old machine that runs an older release is still believed. |
| [A rename detached what was mounted beneath a directory](bugs/names/bug-a-rename-detached-other-mounts.md) | Renaming a directory, or first meeting one that was moved, reads the mount table of every namespace: 3 ms with 740 processes in 12 namespaces. One call may get `EINTR`. [docs/posix.md](../docs/posix.md#mounts-on-its-directories) has the other edges. |
| [A repair moved pieces without a note](bugs/backup/bug-a-repair-moved-pieces-without-a-note.md) | 24 bytes for each piece that fsck moves. |
| [A repeated overwrite was never published](bugs/writes/bug-a-repeated-overwrite-was-never-published.md) | A scan through the transaction's own deletes may compare up to twice as many rows as it needs. |
| [A restart beside a full server gave `ENOSPC`](bugs/blocks/bug-a-restart-beside-a-full-server-gave-enospc.md) | While such a server is down, a true `ENOSPC` comes only after `--rebuild-after`. |
| [The only copy was never rebuilt from a server that kept restarting](bugs/blocks/bug-a-restarting-server-was-no-source.md) | A real crash loop is noticed only a minute after the other server's copies have been made good. A server in a loop is still no source for a piece that is rotten on its partner; its copy is kept until a run has lasted. |
| [A restore forgot revocations, and so did a renewal](bugs/security/bug-a-restore-forgot-revocations.md) | One small file for each revoked name, which an older release ignores. |
| [A retrying task kept a mount from rejoining](bugs/fences/bug-a-retrying-task-kept-a-mount-from-rejoining.md) | One more assumption: the callers in a long queue wait less than about 4 ms each, on average, for a processor. |
| [A revoked metadata server could open a block server](bugs/security/bug-a-revoked-server-opened-a-block-server.md) | A block server that reaches only one metadata server opens 2 s later. It [now waits for good](bugs/security/bug-a-wait-made-one-servers-word-enough.md). |
| [A rotten record in the log's manifest went unnoticed](bugs/blocks/bug-a-rotten-manifest-went-unnoticed.md) | One small read at a start. |
| [A runaway node filled the queue for a leader's mutex](bugs/writes/bug-a-runaway-filled-the-queue-for-a-mutex.md) | A second mutex for a call that finds the first one taken. Connections whose numbers differ by a multiple of 64 share a turn. |
| [A salvage could not find the pieces that compaction had moved](bugs/backup/bug-a-salvage-could-not-find-moved-pieces.md) | 48 bytes for each piece that is moved beside a down replica, and one more write for each batch. After a salvage, a repair that meets a loss reads every orphan, and leaks wait for that repair. There are two new counters, a new call, and fields at the ends of `Unlinked` and two messages. An older leader ignores them, and keeps no notes. |
| [A salvage from a backup lost the files that compaction had moved](bugs/backup/bug-a-salvage-from-a-backup-lost-moved-files.md) | A piece grows by 24 bytes at each move, which `used_bytes` counts. After a salvage, fsck holds up to one arena in memory, and checksums orphans sixteen times over if it has lost a long piece. A leader of an earlier release refuses a copy with a note, so compaction skips its partitions until the upgrade is done. What an earlier release moved has no note. |
| [After a salvage, fsck gave two files the same bytes](bugs/backup/bug-a-salvage-gave-two-files-the-same-bytes.md) | Such a piece takes new room during the repair. |
| [After a salvage, half-written files stood under their final names, and fsck named none](bugs/backup/bug-a-salvage-left-half-written-files-unnamed.md) | Such a file is listed even if it was whole before its rename, since nothing that is left can tell. |
| [After a salvage, catching up ended too soon, or never](bugs/backup/bug-a-salvage-took-block-servers-for-whole.md) | All data is read once after a salvage, before fsck can begin. |
| [A thread's second synced write cleared another node's append](bugs/maps/bug-a-second-synced-write-cleared-an-append.md) | More pages are doubted, so [a program's zeros](bugs/maps/bug-stored-zeros-were-lost-beside-a-synced-descriptor.md) may be lost in more cases. |
| [An open gave ESTALE on a mount in its own PID namespace](bugs/writes/bug-a-second-try-met-a-twin.md) | In that second, such a caller's rename onto that name can again succeed beside another node's. To serve the open of a twin instead would give the file pages that no recall reaches. |
| [A seek kept the end from before a truncation](bugs/reads/bug-a-seek-kept-the-old-end.md) | The first seek after a truncation takes a visit. |
| [A metadata server that was left out of a restore replaced what was confirmed since](bugs/backup/bug-a-server-left-out-of-a-restore-took-over.md) | One more sync at each start, under a new key of the log database. The witnesses' message and ledger have one more field, of a few kilobytes at most, which older programs pass over. |
| [A metadata server that ran through a restore wrecked it](bugs/backup/bug-a-server-ran-through-a-restore.md) | One more field in an envelope, which an older release ignores, and one more sync at a start. |
| [A block server could be removed before a salvage was repaired](bugs/backup/bug-a-server-was-removed-before-a-salvage-was-repaired.md) | Such a removal waits for fsck. |
| [After a salvage, a block server with the only copies was removed unasked](bugs/backup/bug-a-server-was-removed-unasked-after-a-salvage.md) | That needs `--force` even for a server that held nothing. |
| [A short copy wrote beyond its count](bugs/writes/bug-a-short-copy-wrote-beyond-its-count.md) | Any other such copy was published in steps, until [a later fix](bugs/reads/bug-a-synced-copy-beside-a-reader-went-in-steps.md). Its syncs cannot be put off, since nothing tells the last step, whose sync must be real. |
| [A shorter lease fenced healthy mounts](bugs/fences/bug-a-shorter-lease-fenced-healthy-mounts.md) | The epoch's record and both messages of a renewal have an optional field. After a cut, a mount that dies just as the leader changes is allowed its old lease. An epoch that an older server granted [gets its length later](bugs/fences/bug-a-cut-fenced-leases-from-the-last-release.md). |
| [A shorter lease left stale names](bugs/fences/bug-a-shorter-lease-left-stale-names.md) | With a lease under 5.3 s, a dead mount's cached keys hold up changes for 4 s after an election, where they did for three quarters of the lease. |
| [A shredded file stopped every repack](bugs/blocks/bug-a-shredded-file-stopped-every-repack.md) | Such a piece keeps its arena from being emptied. |
| [A signal failed the sync of a large map](bugs/maps/bug-a-signal-failed-the-sync-of-a-large-map.md) | Even `SIGKILL` waits for that comparison. A close of a file that may have been stored to reads its caller's system call in `/proc`. |
| [A slow holder delayed changes without bound](bugs/writes/bug-a-slow-holder-delayed-changes-without-bound.md) | A mount that cannot clear its recalls in 4 s loses its cache of that partition. No format or protocol changed. |
| [A slow link hid a fence from a rejoin](bugs/fences/bug-a-slow-link-hid-a-fence-from-a-rejoin.md) | `paddock fence` returns one of the mount's round trips after the fence is recorded, 3 s at most. One new field in a join, a renewal, `Held` and the reply to `Fence`, which older programs ignore. On a slow link, a rejoin straight after a fence is refused, and must be run again, if the leader did not know the round trip: it is new, or older, or the mount has yet to hear of an earlier fence. So is a release from a host whose own link is the slow one. An older mount or `paddock release` has the bug. |
| [A read that waited for a block server kept a mount from rejoining](bugs/fences/bug-a-slow-read-held-up-a-rejoin.md) | None. Before Linux 6.6 every read is still waited for. |
| [A squashed root gave its files to any group](bugs/permissions/bug-a-squashed-root-gave-files-to-any-group.md) | An unseen, squashed root's true supplementary groups do not count. |
| [A stalled new leader kept its lead](bugs/store/bug-a-stalled-new-leader-kept-its-lead.md) | Such a partition still stands for about 6 s. No format or protocol changed. |
| [A stat missed its own mount's write](bugs/reads/bug-a-stat-missed-its-own-mounts-write.md) | A few MiB of memory at most. |
| [A stopped mount left attributes in the kernel](bugs/fences/bug-a-stopped-mount-left-attributes-in-the-kernel.md) | A mount that is in use takes 2.5 s to stop, where it took 1 s. |
| [A store that followed a write was lost](bugs/maps/bug-a-store-after-a-write-was-lost.md) | Images of up to 1,024 pages (4 MiB) for each file that is open for writing and read through the kernel's pages. |
| [A read or an msync missed a store that was made beside another thread's fault](bugs/maps/bug-a-store-beside-a-fault-was-missed.md) | Only for a file that is open `O_RDWR` and has had pages loaded on that node. A direct read copies the loaded pages of its range once more, and a sync or close all of them, up to 256 MiB. On a very busy machine an `msync` of one page went from 4 to 5 ms with 1 MiB loaded, and from 3 to 250 ms with 200 MiB. A page that differs and never becomes dirty holds up one call for six seconds, and the mount logs that. No load has shown one. An independent test found that each child's `exec` pays that too: 550 ms with 200 MiB, against 2. A handled `SIGTERM` in that time gives `EIO` (`sync-of-a-large-map-outlasts-a-signal`). We kept the fix, since the old bug lost a synced store and said nothing. |
| [A store into a page of a synced write was lost](bugs/maps/bug-a-store-into-a-synced-page-was-lost.md) | Up to 4 MiB more for each file that is mapped and written, and one more copy of each write-back. |
| [A store over another node's append was lost after a write](bugs/maps/bug-a-store-over-an-append-was-lost-after-a-write.md) | One more reading of `/proc` while a size is slow to rise. Beside another local writer, [a fault can now take half a second, and the store can still be lost](bugs/maps/bug-a-map-lagged-behind-a-read.md). By the code the loss remains if the last writer is asleep in some other call, or the mount may not trace it. |
| [A store that undid a synced write was lost](bugs/backup/bug-a-store-that-undid-a-synced-write-was-lost.md) | One visit for each read of pages of a file that is open `O_RDWR` and also written through its pages: under `O_SYNC`, or before Linux 6.6. |
| [A stray notice of a truncation never expired](bugs/writes/bug-a-stray-notice-never-expired.md) | An unseen `ftruncate` that waits behind such a write or allocation can give `ESTALE`, as [one that follows it](bugs/locks/open-truncations-and-locks-of-unseen-callers.md) can. So can one that waits for over a second behind more than eight other calls. |
| [A sweep after a salvage destroyed moved pieces](bugs/backup/bug-a-sweep-after-a-salvage-destroyed-moved-pieces.md) | Between a salvage and its repair, empty arenas stay, and so do dead pieces on a copy that missed their discard. One optional field in a call between metadata servers. |
| [A synced append was also published over another node's](bugs/writes/bug-a-synced-append-replaced-another-nodes.md) | Stores that are published with such an append take a publication of their own. |
| [A synced copy beside a reader went in steps](bugs/reads/bug-a-synced-copy-beside-a-reader-went-in-steps.md) | Such a copy returns a short count after 64 KiB, as it does with no reader, and drops the file's pages twice. |
| [A synced write further on cleared another node's append](bugs/maps/bug-a-synced-write-cleared-another-nodes-append.md) | Only for a file that is open both `O_RDWR` and with `O_DSYNC`: a read of pages that another node has added waits for the file's lock, for 0.4 s at most unless the machine is overloaded. On a log that another node keeps lengthening, [the slowest calls take twice as long](bugs/maps/bug-waits-for-a-growing-files-size.md). [A program's zeros can be lost.](bugs/maps/bug-stored-zeros-were-lost-beside-a-synced-descriptor.md) |
| [A synced write into another node's append cleared the rest of it](bugs/writes/bug-a-synced-write-cleared-the-rest-of-an-append.md) | None beyond that fix's. |
| [A synced write returned before it was published](bugs/writes/bug-a-synced-write-returned-unpublished.md) | Where the mount cannot see the caller's buffers, a long synced write is always published in parts, one transaction each. |
| [A task ended with status 0 before its output was published](bugs/mounts/bug-a-task-ended-well-before-its-output-was-saved.md) | During an outage, such a process takes up to the mount's patience to end, as one with a single thread always did. So does one that crashes in another thread. |
| [A trial of a backup made live mounts refuse every call](bugs/backup/bug-a-trial-of-a-backup-stopped-live-mounts.md) | One more round trip at each connection to a metadata server that was added. |
| [A backup that was tried beside its original destroyed the original's files](bugs/backup/bug-a-trial-restore-destroyed-the-original.md) | The digests travel in the TLS handshake, as `site1:`, which older servers ignore. A cluster cannot change every one of its addresses without restarting its servers on the way. |
| [A trial's mount was led to the original](bugs/backup/bug-a-trials-mount-reached-the-original.md) | A field at the end of the map. A server of an older release gives none, and is believed. |
| [A truncation that lengthened a file cleared another node's append](bugs/maps/bug-a-truncation-cleared-another-nodes-append.md) | A truncation that may lengthen a file which is open for reading takes a visit. A read of pages that it is waiting for takes 0.1 s more, if it has bytes in the new space. |
| [After 2 s, a revoked server's own word opened a block server](bugs/security/bug-a-wait-made-one-servers-word-enough.md) | A block server that starts, and reaches only one metadata server, counts as down until it reaches another. Two that both missed the revocation still open it. |
| [A waiting create stopped all freeing](bugs/blocks/bug-a-waiting-create-stopped-all-freeing.md) | Two optional fields in a renewal. The partition in which the create waits still frees nothing meanwhile. |
| [A waiting rejoin undid a fence](bugs/fences/bug-a-waiting-rejoin-undid-a-fence.md) | One more field in the reply to `Leave`; a leader of the older release sends none, and has the bug. A rejoin during which the lease runs out fails, and must be run again. |
| [A release that was still waiting undid a fence](bugs/fences/bug-a-waiting-release-undid-a-fence.md) | One new field in the list of epochs, and one in a release. With an older leader, or an older command, the bug remains. |
| [A watch of the top directory got names that no file has](bugs/names/bug-a-watch-of-the-root-got-false-names.md) | A watch of a file's own directory may be told of an open and a close that the mount made. |
| [A write from its file's own map waited for itself](bugs/maps/bug-a-write-from-its-own-map-waited-for-itself.md) | That call was published in parts, as it was when it gave up, until [a later fix](bugs/maps/bug-an-append-from-its-own-map-went-in-parts.md). |
| [A writer said `ENOSPC` beside empty servers](bugs/blocks/bug-a-writer-gave-up-beside-empty-servers.md) | A true `ENOSPC` can take one try for each nearly full server. |
| [A writer waited longer for each disk that it could not reach](bugs/blocks/bug-a-writer-waited-longer-for-each-unreachable-disk.md) | A node whose own link is so slow that it hears nothing for 0.7 s tries more servers before it waits longer. No format or protocol changed. |
| [Calls that were given up filled a connection, and waiters shut out the calls that would end their wait](bugs/store/bug-abandoned-calls-filled-connections.md) | A context and a map entry for each call. A connection can hold more: 128 calls or 2 MiB for each method that its credential may use. The notice has method 0, which older servers ignore, so the protocol's number is unchanged. |
| [`access` misled a squashed root about directories and overlays](bugs/permissions/bug-access-misled-a-squashed-root-of-directories-and-overlays.md) | On squashed mounts, root's steps along a path read `/proc`, and its `access` walks the path again for each directory on it that lacks the permission. A mount that cannot see the call still says yes. |
| [Access said yes to a squashed root](bugs/permissions/bug-access-said-yes-to-a-squashed-root.md) | On squashed mounts, one more request for each `stat` and `open` of a cached file, and for root a look at `/proc`. |
| [`access` through an overlay refused a user its own file](bugs/permissions/bug-access-through-an-overlay-said-no.md) | None. Root's own `access` through an overlay is still refused. |
| [An allocation cleared another node's append in a mapped page](bugs/blocks/bug-an-allocation-cleared-another-nodes-append.md) | An allocation that may lengthen a file which is open for reading takes a visit. A read of pages that the allocation is waiting for takes 0.1 s more, if it has bytes in the new space. |
| [An append by AIO overwrote other nodes' appends](bugs/blocks/bug-an-append-by-aio-overwrote-others.md) | For each write by AIO, one reading of the caller's memory for every request that was submitted with it. |
| [An append from its own map went in parts](bugs/maps/bug-an-append-from-its-own-map-went-in-parts.md) | An append of over 1 MB to a file that has had pages loaded reads its buffer twice. |
| [An arena with many ranges never healed](bugs/blocks/bug-an-arena-with-many-ranges-never-healed.md) | A new call, `block.SurveyPage`. Such an arena heals only once its servers are upgraded. |
| [An earlier release undid a fence](bugs/fences/bug-an-earlier-release-undid-a-fence.md) | One new field in a join, and in the replies to `Held` and `Leave`. A leader of the older release ignores them, and has the bug. |
| [An election freed a held mount's open files](bugs/fences/bug-an-election-freed-a-held-mounts-files.md) | No deleted file is freed in the first 3 s of a leader of partition 0. A held mount that is out of reach for longer still loses such files, since it has no lease to wait for. A mount whose name another has taken still stops reporting, once it has been refused a rejoin that it made by itself or at a release. |
| [An exit counted as having heard of a loss](bugs/writes/bug-an-exit-counted-as-hearing-of-a-loss.md) | Where the mount cannot see its callers, a loss that a `close` has reported also fails one later `fsync`. |
| [An interrupted unlock kept its lock](bugs/locks/bug-an-interrupted-unlock-kept-its-lock.md) | An unlock that is interrupted in its last step is sent twice. |
| [An old block server took its name back while its replacement caught up](bugs/fences/bug-an-old-disk-displaced-its-replacement.md) | A server that moves to a new address waits up to a second for the old one. To bring the old disk back, stop its replacement first. |
| [An old disk was too full to catch up](bugs/store/bug-an-old-disk-was-too-full-to-catch-up.md) | A server that is truly too small has its copies listed at each pass. |
| [After an older backup had been restored, a newer one lost files that nobody had changed](bugs/backup/bug-an-older-backup-spoiled-a-newer.md) | A restored piece keeps 24 bytes for each of those moves. |
| [An open file's lock outlasted its close](bugs/locks/bug-an-open-files-lock-outlasted-its-close.md) | A refused `F_SETLK` makes one more call, to see what is in its way. It and `F_GETLK` take 100 ms if that is an open file's lock which stays. Servers and older mounts give an owner's number no meaning, so no format changes. |
| [An outage dropped a map's stores, though no call was made in it](bugs/maps/bug-an-outage-dropped-a-maps-stores.md) | In an outage, some dozens of system calls for each run of dirty pages, every 4 s. |
| [An overtaken stat let an owner give a file back to its old group](bugs/permissions/bug-an-overtaken-stat-gave-a-group.md) | Only on a mount that cannot see its caller, and for a file whose group another node has changed: a change of group takes a visit, and a member's `fchown` to a group that the kernel has kept gives `ESTALE` until a `stat`. |
| [An owner gave a file back to a group that it was not in](bugs/permissions/bug-an-owner-gave-a-file-back-to-its-old-group.md) | One map entry for each node that the kernel holds. On such a mount, a true member who undoes another node's change of group by `fchown` can be refused until it has used `fstat` and tried again. |
| [A caller outside the mount's PID namespace had no supplementary groups](bugs/permissions/bug-an-unseen-caller-had-no-groups.md) | One more reading of attributes when such a caller's groups matter. For those callers, a change of mode or group in the instant after the kernel's check no longer stops the call. |
| [An unseen holder read past its lost lock](bugs/locks/bug-an-unseen-holder-read-past-its-lost-lock.md) | On such a mount, bystanders get `EIO` from that one file, or `SIGBUS` from a map of it, until the old holder unlocks, closes or ends. |
| [An unseen caller's open was taken for a rename](bugs/names/bug-an-unseen-open-was-taken-for-a-rename.md) | None. Such a look-up no longer waits a quarter of a second. |
| [The kernel still answered some renames from outside the mount's PID namespace](bugs/names/bug-an-unseen-rename-was-answered-by-the-kernel.md) | A suspect look-up takes 4 ms, or 0.25 s if its name was suspect just before. `mkdir`, `link` and `open` with `O_CREAT` hold the lock too, and can [rarely](../docs/posix.md#names-and-attributes) get `ESTALE`. Without that 0.25 s, one such `open` in a thousand did, beside processes that kept opening each file under its earlier name. |
| [A rolling upgrade could leave a truncation half done](bugs/backup/bug-an-upgrade-left-a-truncation-half-done.md) | One optional byte in the inode. An old server still shows the steps. A dropped `Cut` is still missed if another long cut of that file begins before the call's next step. |
| [autofs and the mount waited for each other](bugs/mounts/bug-autofs-and-the-mount-waited-for-each-other.md) | None. A Ctrl-C of `mount` now reaches a mount that is still starting, which the helper killed anyway. |
| [Calls beside a memory map failed in a short outage](bugs/maps/bug-calls-beside-a-map-failed-in-a-short-outage.md) | On a mount without `CAP_DAC_READ_SEARCH`, the rare deadlock of a seek to the end with a rename now lasts for the patience. |
| [Calls deadlocked on the top directory's lock](bugs/maps/bug-calls-deadlocked-on-the-top-directory.md) | A few more system calls for each visit. |
| [A server was called caught up when its bytes were wrong or absent](bugs/blocks/bug-caught-up-without-proof.md) | After every restart a block server is in `catching_up` until all copies of its arenas have been read, which needs every partition, so a rolling restart of full servers takes hours. It serves meanwhile. A writer whose tenure began before the restart may be asked to seal. A file that is lost keeps its servers in the list until it is deleted or `fsck --repair` records it. An arena's record has an eighth field, `Unproved`. A release that knows seven reads the record, and drops the field if it rewrites it. The leader's status has one more optional field, by which fsck knows not to wait for what is lost. |
| [Changes waited for servers that had never held anything](bugs/blocks/bug-changes-waited-for-idle-servers.md) | In such a cluster a start also needs a majority of the seats without those servers. |
| [Changes waited for the wrong witnesses](bugs/blocks/bug-changes-waited-for-the-wrong-witnesses.md) | - Where the two choices differ, as they do with more than five block servers, about fifteen at most sync marks and not five, and a start while another metadata server is down needs a majority of both. With block servers in just two domains, that can mean some of each. - A start needs no fewer witnesses than before. So a server that is restarted during either outage above still waits, until they return or an operator vouches. - The log has a new optional key, which an older program ignores. The protocol is unchanged. |
| [A clean stop lost what had been stored to memory maps](bugs/maps/bug-clean-stop-lost-mapped-stores.md) | A stop can take 5 s longer, if maps are dirty or no server answers. |
| [A salvage lost old files that compaction had moved](bugs/blocks/bug-compaction-outran-a-down-replica.md) | Scattered space does not come back until that server has returned or been replaced, or room is short. From then on [moves leave notes](bugs/backup/bug-a-salvage-could-not-find-moved-pieces.md). Whole dead pieces are discarded as before. |
| [Compaction wrote copies that an old leader refused](bugs/blocks/bug-compaction-wrote-copies-that-an-old-leader-refused.md) | One more small call for each move. A partition is not compacted while an old server leads it. |
| [Concurrent truncations gave ESTALE](bugs/writes/bug-concurrent-truncations-gave-estale.md) | An unseen `getcap`'s notice is no longer cleared by the next truncation. It is handed on while truncations of that file follow each other within a second, which widens `failed-write-truncates-nothing-beside-getcap-own-pid-ns` by as much. [Other calls do not hand it on](bugs/writes/bug-a-stray-notice-never-expired.md). |
| [Both copies lay in one failure domain while all was said to be well](bugs/blocks/bug-copies-shared-a-failure-domain.md) | After an upgrade, arenas that have two copies on one host are moved, and so are such replicas. With only as many hosts as copies, writes wait while a host is down. A filesystem on too few hosts keeps working, but is not called well until its servers are given domains. `arena.Status` has one more optional field. |
| [An arena with too few copies was never noticed](bugs/writes/bug-copies-were-not-counted.md) | An `fstat` for each write and sync, and a scan of the arenas once a minute, or less often if it is long. While a copy is added, the record's `Leaving` names no server, which the last release treats as one that was abandoned. |
| [fsck did not check the counters of epochs and tokens](bugs/writes/bug-counters-were-not-checked.md) | An empty scan or two for each join and each new arena. |
| [A report of damage could overwrite the only sound copy](bugs/maps/bug-damage-report-chose-the-checksums.md) | A report takes up to 16 look-ups in each partition. Bytes that are not yet published are no longer mended on a report. No change of format or protocol. |
| [Times and extended attributes that were damaged in memory went unnoticed](bugs/blocks/bug-damaged-times-and-attributes-went-unnoticed.md) | Five optional bytes in each inode and attribute, which an earlier release ignores and drops. fsck mends an inode with a damaged time as it does any that it cannot read. |
| [The shared locks of dead mounts filled a file](bugs/locks/bug-dead-shared-locks-filled-a-file.md) | Taking a lock reads one more key for each epoch that holds one on the file. |
| [Deletes never reached a full metadata server](bugs/blocks/bug-deletes-never-reached-a-full-server.md) | A snapshot that proves too large is sent in part, for a tenth of the time at most. If every partition's is, the server still needs more room: it drops no state before it has the new. |
| [A server was called drained before its copies had been checked](bugs/blocks/bug-drained-too-soon.md) | Two more small transactions for each move. A drain does not end while one of its arenas has a piece that is sound nowhere, until that file is deleted or `fsck --repair` records its loss. `block remove --force` does not wait. |
| [Earlier stores to a map undid later calls](bugs/maps/bug-earlier-stores-undid-later-calls.md) | One more trip through the kernel for an open that truncates. A `chmod` of a mapped file waits for its pages, and fails with `EIO` after 10 s. |
| [Empty directories founded a second filesystem](bugs/store/bug-empty-directories-founded-a-second-filesystem.md) | A new filesystem waits for all of its metadata servers, not a majority, unless an operator vouches. A founder that comes late then needs the others to be up, or to be vouched for too. A server writes one file in the cluster's directory, once, and warns if it cannot. The ledger has one more key, which an older server passes on like a mark. Envelopes, registrations and block servers' descriptions have one more field at their ends, which it ignores. |
| [A start on an empty directory made the real disk old](bugs/store/bug-empty-start-made-the-real-disk-old.md) | While any partition has no leader, a server with a new disk is not refilled for the others either. |
| [A fenced task's mapping was written back under the next epoch](bugs/fences/bug-fenced-mapping-was-written-back.md) | A new task's mapped stores fail for as long as an old task keeps the same file open to read and write, even if that never mapped it. |
| [A fenced node destroyed its successor's frames](bugs/fences/bug-fenced-node-destroyed-its-successors-frames.md) | A fenced node writes nothing until somebody lets it in. A rejoin takes half a second or more, and waits for any call that is stuck on a server. There are two new calls, `Held` and `Release`, and new optional fields. Under a leader of the older version a mount is held and rejoins just the same, but `status` does not show it and `release` does not reach it. |
| [`block remove --force` could give up a server that was up](bugs/store/bug-force-gave-up-a-live-server.md) | If that server then dies for good with the only copy of something, the command must be repeated. |
| [Founders could not change their addresses once the roster had changed](bugs/store/bug-founders-could-not-be-renumbered.md) | One more key in the log's database, which an older release ignores. A server must have started once under this release before only some of the addresses are changed. |
| [fsck named a sound file for bytes that it had given up](bugs/blocks/bug-fsck-named-a-file-for-bytes-that-it-had-given-up.md) | None. Damage to the hidden part of a piece that the file still uses is reported as before. |
| [fsck took a slow disk for a dead one](bugs/blocks/bug-fsck-took-a-slow-disk-for-a-dead-one.md) | Each slice of data takes about four more calls to each block server. No format or protocol changed. |
| [`make fuzz` failed at random](bugs/writes/bug-fuzzing-failed-at-random.md) | `make fuzz` takes longer on a small machine. |
| [F_GETLK named a closed file's lock](bugs/locks/bug-getlk-named-a-closed-lock.md) | An `F_GETLK` whose wait runs out makes one more call. |
| [Deleting half of the files did not cure a full server that had missed it](bugs/blocks/bug-half-the-deletes-never-reached-a-full-server.md) | The snapshot is sent twice. Until the second has arrived the server has no copy of that partition, not even a stale one. If one of the two others loses its disk just then, the partition needs a salvage from the third, where more room would have been enough before. A server that cannot regain its reserve by any one partition, or that is one of only two replicas, still needs more room. |
| [Servers without their disks and their notes founded a second filesystem](bugs/store/bug-late-disks-needed-a-note.md) | One optional field, which an earlier release ignores. |
| [A merge or a mend that was late for a drop left bytes behind](bugs/blocks/bug-late-merge-outlived-a-drop.md) | Every server's copies are listed once a minute, or for a hundredth of the time if that is less, but at least once an hour. |
| [A block server that was left out of a restore destroyed files](bugs/backup/bug-left-out-server-deleted-restored-files.md) | A returning server gets its room back a sweep later. `block.Merge` and `api.Renew` have more fields, which an older release ignores, and tokens have sixteen digits. |
| [A link said that a busy name was missing](bugs/names/bug-link-missed-a-busy-name.md) | A `stat` of a file that has no name reads `/proc`. |
| [`listxattr` exhausted a metadata server](bugs/mounts/bug-listxattr-exhausted-a-server.md) | An optional field in `store.Read`. |
| [The look-up before a create, rename or unlink was answered by guess](bugs/permissions/bug-look-ups-were-answered-by-guess.md) | One more round trip for each create and unlink, and two for a rename, with the directory locked. See [costs.md](costs.md). |
| [A process that had lost its lock went on changing what it guarded](bugs/locks/bug-lost-lock-barred-nobody.md) | Taking a lock makes a file in `/run`, whose name has a version. A mount in its own PID namespace refuses all changes until the old holders have closed their files. A mount of the older version leaves no notes, so the upgrade itself bars nobody. |
| [A process that had lost its lock read the next holder's half-done work](bugs/locks/bug-lost-lock-read-the-next-holders-work.md) | One more commit for the first read of each version of a locked file, and a request to the mount for every read of one. |
| [A piece that had once been given up was excused from every proof](bugs/writes/bug-lost-mark-excused-a-found-piece.md) | A dead server that shared an arena with a file that is known to be rotten is removed only by force, or once that file is deleted. |
| [`make cases` skipped eight cases](bugs/writes/bug-make-cases-skipped-eight-cases.md) | Eight more cases in `make cases`. |
| [Many epochs broke `fence` and `status`](bugs/fences/bug-many-epochs-broke-fence-and-status.md) | One credential serves about 20,000 mounts at most. Eight hostile ones together could still overfill the list, until they are revoked. |
| [Many later mounts hid a waiting rejoin from a fence](bugs/fences/bug-many-later-mounts-hid-a-rejoin-from-a-fence.md) | One counter for each name that was fenced in the last hour, and one commit for each fence in place of up to nine. One new field in `Leave`. A leader of an older release ignores both, and has the bug. |
| [Many open files got a mount fenced](bugs/fences/bug-many-open-files-got-a-mount-fenced.md) | One user can use up the million, and the others then get `ENFILE` too. |
| [Many stats used up the mount's threads](bugs/reads/bug-many-stats-used-up-the-mounts-threads.md) | A look that waits for a page holds up the stats of other files in its lane, if their sizes have changed too. |
| [A directory that another node moved was a new one to the kernel](bugs/names/bug-moved-directories-got-new-nodes.md) | The first look-up of a moved directory starts a thread. It waits 10 ms if its caller is unseen, and 30 ms if the parent is locked. Under that load, calls were two to four times slower. On a mount in its own PID namespace, about one call in 50,000 then gave `ECHILD`, and one rename in 300 gave `ESTALE`, where one in 2,000 had. |
| [A drain or a rebuild left its new copy rotten](bugs/blocks/bug-new-copy-stayed-rotten.md) | The proof of a rebuild reads every copy, where it read one. |
| [Nothing went round one bad route](bugs/blocks/bug-nothing-went-round-one-bad-route.md) | One more name in a handshake, which an older server answers by hanging up. A node that keeps calling a dead server makes up to three handshakes with the others every 3 s. Calls wait for about 5 s when a route goes silent, so a lease shorter than about 6 s still ends for a mount that holds locks. The return to the direct route breaks the connection once. Mounts make no detour to block servers, and nobody makes one to an address that `--connect-to` names. The torture routes every link with that flag, and `sim` has no TLS, so neither makes detours. |
| [Pages outlasted a direct write, before Linux 6.6](bugs/maps/bug-older-kernels-kept-pages-past-a-direct-write.md) | Only before Linux 6.6, and only beside a reader on the same mount: such a write drops all of the file's pages, which takes a visitor. |
| [One epoch took arenas without end](bugs/blocks/bug-one-epoch-took-arenas-without-end.md) | One read for each arena that is lent. A credential that may write can still multiply the bound by joining many times. |
| [One large file stopped the scrubber for good](bugs/blocks/bug-one-large-file-stopped-the-scrubber.md) | One more field in the stored cursor, the slice and its reply. Older servers skip it, and are never sent a place within a file. |
| [Changes that waited for one partition stopped a mount's changes in all](bugs/store/bug-one-partition-took-every-slot.md) | One mount can have more changes under way. No change of format or protocol. |
| [One rack had most of the metadata servers' seats](bugs/blocks/bug-one-rack-had-most-of-the-seats.md) | With over seven metadata servers, up to twelve sync a mark and not six. A server that is restarted during such an outage still waits for the first seats, or for a vouch. |
| [One read mixed two states of a file](bugs/reads/bug-one-read-mixed-two-states.md) | A read of more than 1,024 extents that are overwritten all the while can take several tries, up to `--patience`. |
| [One restored server did not show that a history was abandoned](bugs/backup/bug-one-restored-server-did-not-show-an-abandoned-history.md) | Optional fields in the witnesses' message and ledger, and in an envelope, which an older release ignores. No more syncs. |
| [One unreachable server fenced every mount](bugs/fences/bug-one-unreachable-server-fenced-every-mount.md) | One new call between servers, and an optional field. A mount that holds locks [is still fenced](bugs/locks/bug-a-relayed-lease-kept-a-dead-holders-lock.md). |
| [One wrong row let reclaiming erase live data](bugs/writes/bug-one-wrong-row-freed-live-data.md) | Speed: a sweep that finds orphans, as after a writer's death, reads every extent of the filesystem once. The last overwrite of a piece that was overwritten in parts scans that stretch of the file. Format: `Dead` has a second field, which earlier versions skip. Protocol: a new call, `reclaim.ListUsed`, and an optional field of `reclaim.ListPieces`. During an upgrade orphans stay until every partition's leader has the new call, and what an earlier version left on the list of the dead stays until its arena is sealed. |
| [Open directories filled a mount](bugs/mounts/bug-open-directories-filled-a-mount.md) | Beyond the budget, listing takes a call for each `getdents`, and `seekdir` counts from a bookmark sooner. |
| [An open FIFO went stale once its name was removed](bugs/names/bug-open-fifo-went-stale.md) | One record in memory for each such file that the kernel holds. |
| [Readers got the kernel's old pages and sizes](bugs/reads/bug-readers-got-the-kernels-old-pages.md) | - No node keeps a file's bytes for `read`: each call goes to the mount, and to a block server unless it was read ahead. Each open, and each private map, drops the mapped pages. On a saturated machine a second reading of a 64 MiB file ran at about 170 MB/s, where it ran at 700 to 1,100. The first was no slower. There the main job, on two mounts, made about 65 files a second where it made 87, in two runs of a few seconds. - A file that stays open for reading costs a call every 0.4 s unless its attributes are cached, and 500 a second at most for a mount. - A seek to the end can wait 0.5 s, and fails with `EIO` if the pages cannot be dropped within 10 s. |
| [A page that was refused after a fence failed a later task](bugs/fences/bug-refused-page-failed-a-later-task.md) | One more open and close, after a refusal. |
| [No deleted file was freed while mounts kept rejoining](bugs/blocks/bug-rejoins-kept-a-census-from-ending.md) | None. A mount that stalls just after it rejoins can still delay a census, to a lease and 3 s. |
| [A release waited for a mount whose name was taken](bugs/fences/bug-release-waited-for-a-displaced-mount.md) | One new field in `Held`. An older mount does not send it, and is listed again once its own record has gone. |
| [Renames into one directory formed a convoy](bugs/names/bug-renames-into-one-directory-formed-a-convoy.md) | A transaction with a ticket that reads and changes a key can lose once more, in each partition, to parts that read it. |
| [Repair believed a wrong extent, and listed no damage](bugs/blocks/bug-repair-believed-a-wrong-extent.md) | Format: `Inode` has a new field of up to 9 bytes, which earlier versions skip, and drop when they change the inode. Protocol: an optional field in the answer to `check.Mend`. Before the scrubber rewrites a row of the reverse map, it reads that partition's whole map. `damaged_paths` may name a file that is right. |
| [A replica that lacked a file went unnoticed, and then cost the file](bugs/store/bug-replicas-were-never-compared.md) | Speed: every replica reads its whole state ten seconds into each term, and then for about 1% of the time. An idle partition logs one entry a minute. After an election, orphans wait for a comparison. Protocol: a new call, `host.AskDigest`. To earlier versions the marker is the deletion of a key that does not exist. During an upgrade orphans stay until a majority of each partition has the new call. |
| [A restart believed pages that a failed sync had never written](bugs/writes/bug-restart-believed-unwritten-pages.md) | A block server starts with a cold page cache. |
| [A restarted server seemed well before its log was checked](bugs/store/bug-restarted-server-seemed-well-before-its-log-was-checked.md) | "All is well" comes up to half a second later after a restart. |
| [After a restore, an old descriptor wrote into another node's new file](bugs/writes/bug-restore-reused-inode-numbers.md) | Inode numbers in partition 0 no longer fit in 32 bits, as those of the other partitions never did. The checker's plan has two more fields, which an older release ignores. |
| [A revocation did not reach added servers, or a block server that started alone](bugs/security/bug-revocation-missed-servers.md) | A block server that starts while it can reach no metadata server serves no reads until it can. Without a leader, `revoke` takes 4 s longer. |
| [`revoke` ended nothing if the clock had gone back](bugs/security/bug-revoke-went-by-a-clock-that-was-behind.md) | A renewal that was made while the clock was still behind was refused too, [until it came to follow the last](bugs/security/bug-a-renewal-was-dated-before-the-last-credential.md). |
| [An rmdir made another directory list as empty](bugs/names/bug-rmdir-killed-a-swapped-directory.md) | One optional field in two requests, which older servers ignore. |
| [Room never returned where holes cannot be punched](bugs/blocks/bug-room-never-returned-without-holes.md) | Such a file keeps a device's reserves, and needs compaction as a device does. |
| [A crash in a salvage set aside the last copy of the metadata](bugs/backup/bug-salvage-did-not-survive-a-crash.md) | A server with a damaged store does not start until it reaches those copies. Emptying its directory overrules that. |
| [After a salvage, fsck called files lost that a running block server had](bugs/backup/bug-salvage-forgot-a-block-server.md) | One small call a second from each block server. One that was removed and left running joins again after a salvage, as it would at a restart. |
| [A salvage gave out arena, epoch and token numbers again](bugs/backup/bug-salvage-reused-numbers.md) | After a salvage, epochs and arenas have numbers of sixteen digits, and fsck shares out the arenas less evenly. Partition 0 gains two counters, which an older release ignores. A repack that an older release leads would not end after a salvage by this one. |
| [After a salvage, adding servers took the votes of others](bugs/backup/bug-salvage-reused-roster-versions.md) | None. The skipped IDs are entries of removed servers, which every release understands. |
| [sendfile and io_uring lagged behind other nodes](bugs/reads/bug-sendfile-and-io-uring-lagged.md) | Twenty calls a second for each such file whose attributes are not cached: at most 640 for a mount. |
| [A sendfile gave zeros beside a synced append and a chmod](bugs/permissions/bug-sendfile-gave-zeros-beside-a-chmod.md) | A change to a file that is open for reading, and has just grown, can take a further visit. |
| [sendfile met the old end within a write](bugs/reads/bug-sendfile-met-the-old-end-within-a-write.md) | A map or a `sendfile` that needs the last page of a file that has just grown elsewhere waits half a second. A `stat` behind it can wait a second, where it waited half. |
| [Slow disks elected no leader](bugs/store/bug-slow-disks-elected-no-leader.md) | A split vote takes longer to repeat on slow disks. In the simulated cluster under load, a new leader serves after 2-8 s with syncs of 300 ms, and after 5-25 s with 700 ms. That is still slower than before votes waited for witnesses. No format or protocol changed. |
| [Small writes took the last of a quota, and the server hung](bugs/store/bug-small-writes-took-the-last-of-a-quota.md) | A raised quota is noticed only after ten minutes or a restart. |
| [A squashed credential could rewrite root's files](bugs/permissions/bug-squashed-mount-rewrote-roots-files.md) | On a squashed mount, writes through an open descriptor fail with `EACCES` once the file has become writable by root alone. No change of format or protocol. |
| [Status advised deleting files that had only moved](bugs/store/bug-status-advised-deleting-files-that-had-only-moved.md) | One more read for each `status`, and a field at the end of `arena.Status`. |
| [`status` said "All is well" after a scrub had found a loss](bugs/reads/bug-status-said-all-is-well-after-a-loss.md) | One more call in `status`, and an optional field in the scrubber's record and its call. The warning outlasts the files until the next pass; beyond 8 TiB, until a `scrub --once`. |
| [status showed a held mount as live](bugs/fences/bug-status-showed-a-held-mount-as-live.md) | One more read for each rejoin. |
| [`status` took slow servers for down](bugs/store/bug-status-took-slow-servers-for-down.md) | `status` takes 3 s if a server has only just stopped, or if only the asker cannot reach it. |
| [Stopping a mount published part of a writev](bugs/writes/bug-stopping-a-mount-published-part-of-a-writev.md) | A stop can take a second longer. Where the mount cannot see a writer that is still writing, or is unmounted by force from outside, it also drops the unsynced calls of the last 2 s that it cannot tell from the cut one. |
| [A program's zeros were taken for the kernel's](bugs/maps/bug-stored-zeros-were-taken-for-the-kernels.md) | In that second, a read of pages with bytes in the new space can wait 0.3 s for a sync. |
| [syncfs succeeded for writes that were not published](bugs/writes/bug-syncfs-succeeded-for-unpublished-writes.md) | - The type in the mount table is `fuseblk.paddock`, and each mount takes a loop device. An older program does not know that type, so it does not clear such a mount that has died: `umount` it. - `sync` on the machine waits for the mount: up to its patience if it holds writes that it cannot publish, and for as long as its process is frozen. - So does the unmount that ends the filesystem, even a lazy one, while the process is frozen. `umount -f`, or killing the process, ends that wait. |
| [The end of a call was guessed](bugs/writes/bug-the-end-of-a-call-was-guessed.md) | On a mount in its own PID namespace, the `close` of a file of 30 KB took 5.7 ms on a busy machine, where it took 3.7. A stream of writes is no slower. The first `setxattr` after a write waits a second there. Calls that are counted cost what they did. |
| [The kernel checked no permission](bugs/permissions/bug-the-kernel-checked-no-permission.md) | One more request for each directory of a path, which goes to a server if the directory has just changed; [costs.md](costs.md) has the timing. Setuid programs and devices need `-o suid,dev`. The kernel no longer passes `access` on, so it does not show that root is squashed, and it judges `fchmod` by the owner that it last heard of ([docs/posix.md](../docs/posix.md#permissions)). |
| [The last founder never mended its store](bugs/maps/bug-the-last-founder-never-mended-its-store.md) | One more file in the data directory, which older servers ignore. |
| [The torture passed without injecting a fault](bugs/maps/bug-the-torture-passed-without-a-fault.md) | Such a run takes longer than it was asked to. |
| [The torture starved its own disks, and left servers that could not be killed](bugs/store/bug-the-torture-starved-its-own-disks.md) | A connection keeps a few KiB more, and a drive up to 16 MiB. A deleted block file is noticed at the next sync, which is still before any write is confirmed. |
| [Two execs waited for each other](bugs/reads/bug-two-execs-waited-for-each-other.md) | A goroutine for each look at a call that a publication is waiting for. |
| [Two mounts of one name overlapped, or fenced each other for ever](bugs/fences/bug-two-mounts-of-one-name-overlapped.md) | A mount that follows a crashed one cannot start while any partition has no leader. `Join` has version 1. Mounts and servers of version 0 work with it, and keep the old behaviour. |
| [Two moves refused each other in step](bugs/names/bug-two-moves-refused-each-other-in-step.md) | More transactions claim their keys, and others wait behind them. If such a one's server dies, that wait is a second. |
| [Two renames of one file both won](bugs/names/bug-two-renames-both-won.md) | A rename that finds a target reads its caller's flags in `/proc`, and looks its source up again if the kernel might answer it. |
| [Two salvages at once crashed the servers for good](bugs/backup/bug-two-salvages-mixed-their-logs.md) | The reply to `host.AskEndings` has two more fields, which an older release ignores and leaves out. |
| [`umount` returned before the last stores were published](bugs/maps/bug-umount-returned-before-stores-were-published.md) | With unpublished stores and no servers, `umount` takes up to the mount's patience. |
| [Unread replies filled a block server](bugs/names/bug-unread-replies-filled-a-block-server.md) | One mount has at most 128 reads on one server's disk at a time. |
| [A drain dropped the only sound copy while it could not be read](bugs/blocks/bug-unreadable-copy-was-dropped.md) | Such a drain waits until the sector reads, the file is deleted, or the server is stopped and removed by force. |
| [`up` started nothing beside an added server](bugs/mounts/bug-up-took-an-added-server-for-a-mount.md) | None. A server that an older release started is still taken for a mount. |
| [Thousands of waiting calls starved the router that they waited for](bugs/writes/bug-waiting-calls-starved-their-own-router.md) | None known. |
| [Witnessing overloaded the disks that had made it necessary](bugs/store/bug-witnessing-overloaded-slow-disks.md) | Format: a metadata server's directory has two more files, `witness.0` and `witness.1`. An older release ignores them, and so remembers the others' marks only as of the newer one's last start. |
| [Writes at a file's end beside a map cleared another writer's record](bugs/maps/bug-writes-at-the-end-beside-a-map-cleared-a-record.md) | The file's pages are dropped once more after such a write-back. The case's rate changed by less than it varies. |
| [Zeros over a node's own append were lost](bugs/maps/bug-zeros-over-a-nodes-own-append-were-lost.md) | None known. [Another node's bytes can still come back.](bugs/maps/bug-stored-zeros-were-lost-beside-a-synced-descriptor.md) |
