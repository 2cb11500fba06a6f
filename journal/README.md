# The journal

One file for each decision: the problem, the options with their numbers, the choice, and what we got wrong.
[ARCHITECTURE.md](../ARCHITECTURE.md) says how things are now. These say why.

| Metadata | |
|---|---|
| [store.md](store.md) | Why a state machine of our own in many Raft groups, and not etcd |
| [transactions.md](transactions.md) | Why the leader decides a transaction before the log, and how one spans partitions |
| [partitions.md](partitions.md) | What partitions buy, and what they cost |
| [commits.md](commits.md) | Where a commit's time goes, and what shortened it |
| [admission.md](admission.md) | Why a leader admits changes in batches, and what that gives one busy directory |
| [amnesia.md](amnesia.md) | How a server learns that its disk is old |
| [founding-and-restoring.md](founding-and-restoring.md) | Why founding and restoring are commands, boots in place of clocks, and where rows are migrated |
| [fencing.md](fencing.md) | Fences, seals, and knowing which files are open |
| [fence-numbers.md](fence-numbers.md) | Ordering fences, rejoins and releases, and knowing which mounts are held |
| [permissions.md](permissions.md) | Why the servers check permissions |
| [acls.md](acls.md) | Where ACLs are stored, and what the kernel charges for them |
| [trash.md](trash.md) | Where deleted names are kept, and how a policy is inherited without a round trip |
| [locks.md](locks.md) | Why locks are stored, and what happens when a holder is fenced |

| File data | |
|---|---|
| [arena-layout.md](arena-layout.md) | How arenas lie on the disk |
| [data-path.md](data-path.md) | What a write to a block server costs, and what frames do |
| [credit.md](credit.md) | Promising room before `write` accepts bytes |
| [healing.md](healing.md) | How block servers are healed |
| [reclaiming.md](reclaiming.md) | Giving space back in seconds, and preferring a leak to a wrong free |
| [backup.md](backup.md) | One moment of every disk, which can be copied while the farm runs |
| [checker.md](checker.md) | One set of rules for fsck and the scrubber, and how fast they run |

| Mounts and connections | |
|---|---|
| [caching.md](caching.md) | A cache that is never stale, and what the kernel may keep |
| [delegations.md](delegations.md) | Why delegations are stored, who must hold one, and when one is taken away |
| [older-kernels.md](older-kernels.md) | What goes wrong where reads and writes use the kernel's pages |
| [deaths-that-a-map-must-hear-of.md](deaths-that-a-map-must-hear-of.md) | Why a node's death can fail the healthy users of a shared map |
| [one-record-for-each-file.md](one-record-for-each-file.md) | How the mount keeps a kernel's pages and sizes to their delegation |
| [shelves.md](shelves.md) | Filling a cold cache, many names at a time |
| [mount.md](mount.md) | What a file costs in the kernel |
| [callers.md](callers.md) | Why programs outside the PID namespace are refused, and how a renamed directory keeps its place |
| [lent-directories.md](lent-directories.md) | How the kernel keeps the names and attributes of directories, and gives them back without a lock |
| [untraced-callers.md](untraced-callers.md) | Keeping the bytes of callers whose system calls cannot be read |
| [handles-and-listings.md](handles-and-listings.md) | File handles that outlast the mount, and listings that end |
| [inputs.md](inputs.md) | How a mount keeps extents, bytes and listings without further grants |
| [look-ups.md](look-ups.md) | Look-ups that were once answered by guess, and why the names of files are not lent |
| [write-atomicity.md](write-atomicity.md) | Finding the end of a `write` that the kernel has cut into parts |
| [ordinary-programs.md](ordinary-programs.md) | Handled signals, renames before closes, and other losses that needed no race |
| [cpu-per-call.md](cpu-per-call.md) | What a call costs in CPU, and which savings we left |
| [rpc.md](rpc.md) | Which library carries calls |
| [credentials.md](credentials.md) | Roles, revocation, and floods of strangers |
| [overload.md](overload.md) | Too much load, and one runaway node |

| Measuring it and breaking it | |
|---|---|
| [baseline.md](baseline.md) | The first whole version, against which later figures are read |
| [speed.md](speed.md) | The bottleneck as it moved, on one machine |
| [farm-load.md](farm-load.md) | Making the main job's load as hard as a farm |
| [main-job.md](main-job.md) | The main job's rate through format 2, and every target that was missed or not attempted |
| [results-of-format-1.md](results-of-format-1.md) | Older builds beside MooseFS, CephFS and JuiceFS, under the lighter load |
| [scale.md](scale.md) | What changed on separate machines |
| [judges.md](judges.md) | One load and one judge, for the simulation and the torture |
| [torture.md](torture.md) | Faults on real processes, on a network that is all loopback |
| [reviews.md](reviews.md) | A second reading of the protocols, and of every test that its author changed |
| [losses.md](losses.md) | The losses and wrong answers that were known at `abd52b1`, which came before any speed work |
| [suspected-losses.md](suspected-losses.md) | Suspected losses in the servers, and what became of each |
| [bugs.md](bugs.md) | The bugs that were found up to `f7c9a75`: symptom, cause and fix |

## One file for each bug

Those fixed since `f7c9a75`. [costs.md](costs.md) has what the fixes cost, and [fault-tests.md](fault-tests.md) the fault tests that failed or were changed meanwhile.

- [A backup that copied the block servers first lost the files that compaction had moved](bugs/bug-a-backup-of-block-servers-lacked-moved-files.md)
- [Metadata servers that started on a backup before any block server lost moved files](bugs/bug-a-backup-that-started-first-lost-moved-files.md)
- [A block server stayed shut until a founder returned](bugs/bug-a-block-server-waited-for-a-founder.md)
- [A block server without room ignored SIGTERM](bugs/bug-a-block-server-without-room-ignored-sigterm.md)
- [A bound file, and an open directory, were freed under their users](bugs/bug-a-bound-file-was-freed.md)
- [A busy mount took minutes to rejoin, and still let some old calls through](bugs/bug-a-busy-mount-took-minutes-to-rejoin.md)
- [A bystander kept a killed task's stores](bugs/bug-a-bystander-kept-a-killed-tasks-stores.md)
- [A bystander's stat waited for the block servers](bugs/bug-a-bystanders-stat-waited-for-block-servers.md)
- [A call's append flags were ignored](bugs/bug-a-calls-append-flags-were-ignored.md)
- [A change that was given up took effect later](bugs/bug-a-change-that-was-given-up-took-effect-later.md)
- [A change to a busy directory starved](bugs/bug-a-change-to-a-busy-directory-starved.md)
- [A chmod cleared another node's append](bugs/bug-a-chmod-cleared-another-nodes-append.md)
- [A close changed the times that fstat had shown](bugs/bug-a-close-changed-the-times-that-fstat-had-shown.md)
- [A closed handle shrank the kernel's size](bugs/bug-a-closed-handle-shrank-the-kernels-size.md)
- [A cluster on one loopback address was never called well](bugs/bug-a-cluster-on-one-machine-was-never-well.md)
- [A copy was published in steps](bugs/bug-a-copy-was-published-in-steps.md)
- [A crash loop spoiled the restore that followed it](bugs/bug-a-crash-loop-spoiled-a-restore.md)
- [An untraced `sendfile` was published in steps](bugs/bug-an-untraced-sendfile-went-in-steps.md)
- [A killed `writev` left part of its record](bugs/bug-a-killed-writev-was-torn.md)
- [A server in a crash loop was never rebuilt](bugs/bug-a-crash-loop-was-never-rebuilt.md)
- [A shorter lease fenced mounts that had joined before an upgrade](bugs/bug-a-cut-fenced-leases-from-the-last-release.md)
- [A cut-off mount sent old pages](bugs/bug-a-cut-off-mount-sent-old-pages.md)
- [A link's target that was damaged in memory went unnoticed](bugs/bug-a-damaged-link-target-went-unnoticed.md)
- [A dead node followed its directory](bugs/bug-a-dead-node-followed-its-directory.md)
- [A raw device's waste was hidden by the other copy](bugs/bug-a-devices-waste-was-hidden-by-its-partner.md)
- [A directory's ctime stayed in the future](bugs/bug-a-directorys-ctime-stayed-in-the-future.md)
- [A directory's time stayed in the future](bugs/bug-a-directorys-time-stayed-in-the-future.md)
- [A metadata disk's last second was lost](bugs/bug-a-disks-last-second-was-lost.md)
- [A mount whose name was taken lost its open files](bugs/bug-a-displaced-mount-lost-its-open-files.md)
- [A domain with its server's name was ignored](bugs/bug-a-domain-with-its-servers-name-was-ignored.md)
- [A drain overlooked arenas that had no record](bugs/bug-a-drain-overlooked-forgotten-arenas.md)
- [A drain beside a dead server stopped all writes](bugs/bug-a-drain-stopped-all-writes.md)
- [A drained metadata server was said to be catching up](bugs/bug-a-drained-server-was-catching-up.md)
- [A dropped write stayed in the kernel's pages](bugs/bug-a-dropped-write-stayed-in-the-pages.md)
- [A failed asynchronous write truncated the file](bugs/bug-a-failed-asynchronous-write-truncated-the-file.md)
- [A failed change went on waiting at its server, and took effect later](bugs/bug-a-failed-change-went-on-waiting-at-its-server.md)
- [A failed msync's store was published later](bugs/bug-a-failed-msyncs-store-was-published-later.md)
- [A read that failed was taken for a damaged store](bugs/bug-a-failed-read-was-taken-for-damage.md)
- [A synced write that had failed landed later](bugs/bug-a-failed-synced-write-landed-later.md)
- [A synced write that failed reported its first parts as written](bugs/bug-a-failed-synced-write-reported-its-first-parts.md)
- [A failed write let the kernel clear another node's append](bugs/bug-a-failed-write-left-its-reach.md)
- [After a salvage, block servers refused every token](bugs/bug-a-fast-clock-kept-writes-out-after-a-salvage.md)
- [A clock that had been fast took away the grace of unlinked files](bugs/bug-a-fast-clock-took-away-the-grace-of-unlinked-files.md)
- [A fenced write was published by a later map](bugs/bug-a-fenced-write-was-published-by-a-later-map.md)
- [A follower of a log read zeros, before Linux 6.6](bugs/bug-a-follower-read-zeros-on-older-kernels.md)
- [A follower of a log tore its appends, and read wrong bytes](bugs/bug-a-follower-tore-appends.md)
- [A forced unmount left attributes in the kernel](bugs/bug-a-forced-unmount-left-attributes-in-the-kernel.md)
- [A forced unmount published part of a write](bugs/bug-a-forced-unmount-published-part-of-a-write.md)
- [`futimens` deadlocked with a rename once the kernel had shed its names](bugs/bug-a-forgotten-name-deadlocked-futimens.md)
- [A read of many extents starved beside writers](bugs/bug-a-fragmented-read-starved-beside-writers.md)
- [A full device stayed full](bugs/bug-a-full-device-stayed-full.md)
- [A full leader kept its lead](bugs/bug-a-full-leader-kept-its-lead.md)
- [A half-done truncation kept its space](bugs/bug-a-half-done-truncation-kept-its-space.md)
- [A held mount's open files were freed under it](bugs/bug-a-held-mount-lost-its-open-files.md)
- [After a hiccup, `status` had sound servers catching up](bugs/bug-a-hiccup-left-servers-catching-up.md)
- [A killed repair left a file with another's bytes unlisted](bugs/bug-a-killed-repair-left-a-file-unlisted.md)
- [A killed task's appends landed in its rerun's output](bugs/bug-a-killed-tasks-appends-landed-in-its-reruns-output.md)
- [A killed task's stores landed on its rerun's output](bugs/bug-a-killed-tasks-stores-landed-on-its-reruns-output.md)
- [A killed task's writes landed over its rerun's](bugs/bug-a-killed-tasks-writes-landed-over-its-reruns.md)
- [A killed writer held up the locks that were taken after it](bugs/bug-a-killed-writer-held-up-later-locks.md)
- [A large overwrite starved beside a writer](bugs/bug-a-large-overwrite-starved-beside-a-writer.md)
- [A look-up that raced a rename still detached mounts](bugs/bug-a-late-check-detached-a-parked-directory.md)
- [A reply that was taken late kept a renamed name for 2 s](bugs/bug-a-late-reply-kept-a-pinned-name.md)
- [A late reply took back a size](bugs/bug-a-late-reply-took-back-a-size.md)
- [A later mount of the same name hid a waiting rejoin from a fence](bugs/bug-a-later-mount-hid-a-rejoin-from-a-fence.md)
- [A later list of servers outlived a restore](bugs/bug-a-later-roster-outlived-a-restore.md)
- [A leader that was cut from the block servers stopped all writers](bugs/bug-a-leader-cut-from-the-block-servers-stopped-all-writers.md)
- [A link that had just turned slow refused a rejoin](bugs/bug-a-link-that-turned-slow-refused-a-rejoin.md)
- [A live namesake, or one with another credential, hid a waiting rejoin from a fence](bugs/bug-a-live-namesake-hid-a-rejoin-from-a-fence.md)
- [A writer on the reader's own mount starved a read of many extents](bugs/bug-a-local-writer-starved-a-read-of-many-extents.md)
- [A lock beside a close gave EBADF](bugs/bug-a-lock-beside-a-close-gave-ebadf.md)
- [A lock left the kernel an old size](bugs/bug-a-lock-left-the-kernel-an-old-size.md)
- [A lock outlasted SIGKILL](bugs/bug-a-lock-outlasted-sigkill.md)
- [A lock that gave EBADF stayed held](bugs/bug-a-lock-that-gave-ebadf-stayed-held.md)
- [A lock that gave EIO stayed held](bugs/bug-a-lock-that-gave-eio-stayed-held.md)
- [A long truncation was seen half done, and starved beside writers](bugs/bug-a-long-truncation-was-seen-half-done.md)
- [A loss in another file failed a slow read](bugs/bug-a-loss-in-another-file-failed-a-slow-read.md)
- [A lost lock barred the first process that had asked for it, and not its holder](bugs/bug-a-lost-lock-barred-its-first-asker.md)
- [A lost lock did not bar sendfile](bugs/bug-a-lost-lock-did-not-bar-sendfile.md)
- [A lost lock killed new tasks](bugs/bug-a-lost-lock-killed-new-tasks.md)
- [The loser of two renames hid a directory that had not changed](bugs/bug-a-lost-rename-hid-a-directory.md)
- [A map beside a synced write deadlocked the mount](bugs/bug-a-map-beside-a-synced-write-deadlocked.md)
- [A map in shared memory deadlocked the mount](bugs/bug-a-map-in-shared-memory-deadlocked.md)
- [A memory map undid a hole](bugs/bug-a-map-undid-a-hole.md)
- [A memory map undid a plain write, before Linux 6.6](bugs/bug-a-map-undid-a-plain-write-on-older-kernels.md)
- [A memory map undid a synced write](bugs/bug-a-map-undid-a-synced-write.md)
- [A memory map undid another node's stores](bugs/bug-a-map-undid-another-nodes-stores.md)
- [A mapped page overwrote confirmed writes](bugs/bug-a-mapped-page-overwrote-confirmed-writes.md)
- [A map's filler hid another node's truncation, and then undid it](bugs/bug-a-maps-filler-undid-a-truncation.md)
- [A map's last store gave way to an earlier write](bugs/bug-a-maps-last-store-gave-way-to-an-earlier-write.md)
- [A mount believed servers that had gone back](bugs/bug-a-mount-believed-servers-that-had-gone-back.md)
- [A mount refused a block server at a retired founder's address](bugs/bug-a-mount-refused-a-block-server-at-a-founders-address.md)
- [A trial of a backup at a retired founder's address stopped live mounts](bugs/bug-a-mount-trusted-a-retired-founders-address.md)
- [A mount was listed as rejoined too soon](bugs/bug-a-mount-was-listed-as-rejoined-too-soon.md)
- [A moved directory that had mounts beneath it could not be renamed](bugs/bug-a-moved-directory-could-not-be-renamed.md)
- [A FIFO or socket that had been renamed connected nobody](bugs/bug-a-moved-fifo-connected-nobody.md)
- [A directory that moved while its mounts were sought lost them](bugs/bug-a-moving-bearer-was-taken-for-none.md)
- [A new mount fenced one that was still publishing, before Linux 6.18](bugs/bug-a-new-mount-fenced-one-that-was-publishing.md)
- [A new owner cannot change the top directory's mode](bugs/bug-a-new-owner-could-not-chmod.md)
- [A scrubber's pass beside a down server forgot a loss](bugs/bug-a-pass-beside-a-down-server-forgot-a-loss.md)
- [A pause detached what was mounted on the filesystem](bugs/bug-a-pause-detached-other-mounts.md)
- [A name was found after another node had renamed it](bugs/bug-a-pinned-name-outlasted-its-rename.md)
- [A repair that followed a salvage at once left forgotten arenas](bugs/bug-a-prompt-repair-left-forgotten-arenas.md)
- [A proof of tiny files crawled](bugs/bug-a-proof-of-tiny-files-crawled.md)
- [A draft that had been published hid a later write](bugs/bug-a-published-draft-hid-a-later-write.md)
- [A quick start on an empty directory made the real disk old](bugs/bug-a-quick-empty-start-made-the-real-disk-old.md)
- [A quota stopped a metadata server](bugs/bug-a-quota-stopped-a-metadata-server.md)
- [A quota stopped block servers](bugs/bug-a-quota-stopped-block-servers.md)
- [A read after a synced write stalled for a second](bugs/bug-a-read-after-a-synced-write-stalled.md)
- [A read into a memory map was lost](bugs/bug-a-read-into-a-map-was-lost.md)
- [A read of more extents than a reply holds starved](bugs/bug-a-read-of-more-extents-than-a-reply-starved.md)
- [A piece that could be read was called lost](bugs/bug-a-readable-piece-was-called-lost.md)
- [A reader wasted a slow link](bugs/bug-a-reader-wasted-a-slow-link.md)
- [A refused lock waited for a process](bugs/bug-a-refused-lock-waited-for-a-process.md)
- [Under Yama, a rejoin blamed tasks that waited for a pipe or a child](bugs/bug-a-rejoin-blamed-tasks-that-waited-for-a-pipe.md)
- [A mount lost its open files just after it rejoined, or behind one bad route](bugs/bug-a-rejoined-mount-lost-its-open-files.md)
- [A relayed lease kept a dead process's lock](bugs/bug-a-relayed-lease-kept-a-dead-holders-lock.md)
- [A release counted a mount twice](bugs/bug-a-release-counted-a-mount-twice.md)
- [A release passed over held mounts](bugs/bug-a-release-passed-over-held-mounts.md)
- [A release that waited for the leader undid a fence](bugs/bug-a-release-that-waited-for-the-leader-undid-a-fence.md)
- [A removed block server took its name back](bugs/bug-a-removed-block-server-took-its-name-back.md)
- [A removal detached too many mounts, or too few](bugs/bug-a-removed-directory-and-its-mounts.md)
- [A removed metadata server spoke for its successor](bugs/bug-a-removed-server-spoke-for-its-successor.md)
- [A rename detached what was mounted beneath a directory](bugs/bug-a-rename-detached-other-mounts.md)
- [A renewal was dated before the last credential](bugs/bug-a-renewal-was-dated-before-the-last-credential.md)
- [A repair moved pieces without a note](bugs/bug-a-repair-moved-pieces-without-a-note.md)
- [A repeated overwrite was never published](bugs/bug-a-repeated-overwrite-was-never-published.md)
- [A rerun saw stores that had given way, and lost its own](bugs/bug-a-rerun-saw-stores-that-had-given-way.md)
- [A restart beside a full server gave `ENOSPC`](bugs/bug-a-restart-beside-a-full-server-gave-enospc.md)
- [The only copy was never rebuilt from a server that kept restarting](bugs/bug-a-restarting-server-was-no-source.md)
- [A restore forgot revocations, and so did a renewal](bugs/bug-a-restore-forgot-revocations.md)
- [A retrying task kept a mount from rejoining](bugs/bug-a-retrying-task-kept-a-mount-from-rejoining.md)
- [A note of a revocation was passed over in silence](bugs/bug-a-revocation-note-was-passed-over.md)
- [With no leader, a revocation skipped the block servers](bugs/bug-a-revocation-skipped-block-servers.md)
- [A revocation whose save failed was never saved](bugs/bug-a-revocation-was-not-saved-again.md)
- [A revoked metadata server could open a block server](bugs/bug-a-revoked-server-opened-a-block-server.md)
- [A rotten record in the log's manifest went unnoticed](bugs/bug-a-rotten-manifest-went-unnoticed.md)
- [A runaway node filled the queue for a leader's mutex](bugs/bug-a-runaway-filled-the-queue-for-a-mutex.md)
- [A salvage could not find the pieces that compaction had moved](bugs/bug-a-salvage-could-not-find-moved-pieces.md)
- [A salvage from a backup lost the files that compaction had moved](bugs/bug-a-salvage-from-a-backup-lost-moved-files.md)
- [After a salvage, fsck gave two files the same bytes](bugs/bug-a-salvage-gave-two-files-the-same-bytes.md)
- [After a salvage, half-written files stood under their final names, and fsck named none](bugs/bug-a-salvage-left-half-written-files-unnamed.md)
- [After a salvage, catching up ended too soon, or never](bugs/bug-a-salvage-took-block-servers-for-whole.md)
- [A second locker read old pages](bugs/bug-a-second-locker-read-old-pages.md)
- [A thread's second synced write cleared another node's append](bugs/bug-a-second-synced-write-cleared-an-append.md)
- [An open gave ESTALE on a mount in its own PID namespace](bugs/bug-a-second-try-met-a-twin.md)
- [A seek kept the end from before a truncation](bugs/bug-a-seek-kept-the-old-end.md)
- [A metadata server that was left out of a restore replaced what was confirmed since](bugs/bug-a-server-left-out-of-a-restore-took-over.md)
- [A metadata server that ran through a restore wrecked it](bugs/bug-a-server-ran-through-a-restore.md)
- [A block server could be removed before a salvage was repaired](bugs/bug-a-server-was-removed-before-a-salvage-was-repaired.md)
- [After a salvage, a block server with the only copies was removed unasked](bugs/bug-a-server-was-removed-unasked-after-a-salvage.md)
- [A setxattr after a splice waited for itself](bugs/bug-a-setxattr-after-a-splice-waited-for-itself.md)
- [A short copy wrote beyond its count](bugs/bug-a-short-copy-wrote-beyond-its-count.md)
- [A shorter lease fenced healthy mounts](bugs/bug-a-shorter-lease-fenced-healthy-mounts.md)
- [A shorter lease left stale names](bugs/bug-a-shorter-lease-left-stale-names.md)
- [A shredded file stopped every repack](bugs/bug-a-shredded-file-stopped-every-repack.md)
- [A signal failed the sync of a large map](bugs/bug-a-signal-failed-the-sync-of-a-large-map.md)
- [A slow holder delayed changes without bound](bugs/bug-a-slow-holder-delayed-changes-without-bound.md)
- [A slow link hid a fence from a rejoin](bugs/bug-a-slow-link-hid-a-fence-from-a-rejoin.md)
- [A read that waited for a block server kept a mount from rejoining](bugs/bug-a-slow-read-held-up-a-rejoin.md)
- [A slow copy was never waited for while the other lacked the bytes](bugs/bug-a-slow-sound-copy-was-never-waited-for.md)
- [A squashed root gave its files to any group](bugs/bug-a-squashed-root-gave-files-to-any-group.md)
- [A stalled new leader kept its lead](bugs/bug-a-stalled-new-leader-kept-its-lead.md)
- [A metadata server that restarted waited for a lost rack](bugs/bug-a-start-waited-for-a-lost-rack.md)
- [A stat missed its own mount's write](bugs/bug-a-stat-missed-its-own-mounts-write.md)
- [A stopped mount left attributes in the kernel](bugs/bug-a-stopped-mount-left-attributes-in-the-kernel.md)
- [A store that followed a write was lost](bugs/bug-a-store-after-a-write-was-lost.md)
- [A read or an msync missed a store that was made beside another thread's fault](bugs/bug-a-store-beside-a-fault-was-missed.md)
- [A store into a page of a synced write was lost](bugs/bug-a-store-into-a-synced-page-was-lost.md)
- [A store outlasted its own process's truncation](bugs/bug-a-store-outlasted-its-own-truncation.md)
- [A store over another node's append was lost after a write](bugs/bug-a-store-over-an-append-was-lost-after-a-write.md)
- [A store that undid a synced write was lost](bugs/bug-a-store-that-undid-a-synced-write-was-lost.md)
- [A stray notice of a truncation never expired](bugs/bug-a-stray-notice-never-expired.md)
- [A sweep after a salvage destroyed moved pieces](bugs/bug-a-sweep-after-a-salvage-destroyed-moved-pieces.md)
- [A synced append was also published over another node's](bugs/bug-a-synced-append-replaced-another-nodes.md)
- [A synced copy beside a reader went in steps](bugs/bug-a-synced-copy-beside-a-reader-went-in-steps.md)
- [A synced write further on cleared another node's append](bugs/bug-a-synced-write-cleared-another-nodes-append.md)
- [A synced write into another node's append cleared the rest of it](bugs/bug-a-synced-write-cleared-the-rest-of-an-append.md)
- [A synced write returned before it was published](bugs/bug-a-synced-write-returned-unpublished.md)
- [A task ended with status 0 before its output was published](bugs/bug-a-task-ended-well-before-its-output-was-saved.md)
- [A trial of a backup made live mounts refuse every call](bugs/bug-a-trial-of-a-backup-stopped-live-mounts.md)
- [A backup that was tried beside its original destroyed the original's files](bugs/bug-a-trial-restore-destroyed-the-original.md)
- [A trial's mount was led to the original](bugs/bug-a-trials-mount-reached-the-original.md)
- [A truncation that lengthened a file cleared another node's append](bugs/bug-a-truncation-cleared-another-nodes-append.md)
- [After 2 s, a revoked server's own word opened a block server](bugs/bug-a-wait-made-one-servers-word-enough.md)
- [A waiting create stopped all freeing](bugs/bug-a-waiting-create-stopped-all-freeing.md)
- [A waiting rejoin undid a fence](bugs/bug-a-waiting-rejoin-undid-a-fence.md)
- [A release that was still waiting undid a fence](bugs/bug-a-waiting-release-undid-a-fence.md)
- [A watch of the top directory got names that no file has](bugs/bug-a-watch-of-the-root-got-false-names.md)
- [A write from its file's own map waited for itself](bugs/bug-a-write-from-its-own-map-waited-for-itself.md)
- [A write to the log stopped the tests' clock](bugs/bug-a-write-stopped-virtual-time.md)
- [A writer avoided a sound server for as long as another failed](bugs/bug-a-writer-avoided-a-sound-server-for-good.md)
- [A writer said `ENOSPC` beside empty servers](bugs/bug-a-writer-gave-up-beside-empty-servers.md)
- [A writer waited longer for each disk that it could not reach](bugs/bug-a-writer-waited-longer-for-each-unreachable-disk.md)
- [A writer went back and forth between servers that it could not reach](bugs/bug-a-writer-went-back-to-unreachable-servers.md)
- [Calls that were given up filled a connection, and waiters shut out the calls that would end their wait](bugs/bug-abandoned-calls-filled-connections.md)
- [`access` misled a squashed root about directories and overlays](bugs/bug-access-misled-a-squashed-root-of-directories-and-overlays.md)
- [Access said yes to a squashed root](bugs/bug-access-said-yes-to-a-squashed-root.md)
- [`access` through an overlay refused a user its own file](bugs/bug-access-through-an-overlay-said-no.md)
- [Limits that the documents admitted, and that no test showed](bugs/bug-admitted-limits-had-no-tests.md)
- [An allocation cleared another node's append in a mapped page](bugs/bug-an-allocation-cleared-another-nodes-append.md)
- [An append by AIO overwrote other nodes' appends](bugs/bug-an-append-by-aio-overwrote-others.md)
- [An append from its own map went in parts](bugs/bug-an-append-from-its-own-map-went-in-parts.md)
- [An append's guessed size outlasted a truncation](bugs/bug-an-appends-guessed-size-lasted.md)
- [An arena with many ranges never healed](bugs/bug-an-arena-with-many-ranges-never-healed.md)
- [An earlier release undid a fence](bugs/bug-an-earlier-release-undid-a-fence.md)
- [An election freed a held mount's open files](bugs/bug-an-election-freed-a-held-mounts-files.md)
- [An exit counted as having heard of a loss](bugs/bug-an-exit-counted-as-hearing-of-a-loss.md)
- [An interrupted unlock kept its lock](bugs/bug-an-interrupted-unlock-kept-its-lock.md)
- [An old block server took its name back while its replacement caught up](bugs/bug-an-old-disk-displaced-its-replacement.md)
- [An old disk was too full to catch up](bugs/bug-an-old-disk-was-too-full-to-catch-up.md)
- [An old server could resume a punch past its start](bugs/bug-an-old-server-could-resume-a-punch-past-its-start.md)
- [After an older backup had been restored, a newer one lost files that nobody had changed](bugs/bug-an-older-backup-spoiled-a-newer.md)
- [An open file's lock outlasted its close](bugs/bug-an-open-files-lock-outlasted-its-close.md)
- [An outage dropped a map's stores, though no call was made in it](bugs/bug-an-outage-dropped-a-maps-stores.md)
- [An overtaken stat let an owner give a file back to its old group](bugs/bug-an-overtaken-stat-gave-a-group.md)
- [An owner gave a file back to a group that it was not in](bugs/bug-an-owner-gave-a-file-back-to-its-old-group.md)
- [A restore that had been undone condemned the servers of the next](bugs/bug-an-undone-restore-condemned-the-restored.md)
- [An append's flag cannot be heeded where its call is not seen](bugs/bug-an-unseen-append-flag-cannot-be-heeded.md)
- [A caller outside the mount's PID namespace had no supplementary groups](bugs/bug-an-unseen-caller-had-no-groups.md)
- [A caller that is not seen outlasts SIGKILL](bugs/bug-an-unseen-caller-outlasts-sigkill.md)
- [An unseen holder read past its lost lock](bugs/bug-an-unseen-holder-read-past-its-lost-lock.md)
- [An unseen caller's open was taken for a rename](bugs/bug-an-unseen-open-was-taken-for-a-rename.md)
- [The kernel still answered some renames from outside the mount's PID namespace](bugs/bug-an-unseen-rename-was-answered-by-the-kernel.md)
- [A rolling upgrade could leave a truncation half done](bugs/bug-an-upgrade-left-a-truncation-half-done.md)
- [Another user's long synced appends were torn](bugs/bug-another-users-synced-appends-were-torn.md)
- [autofs and the mount waited for each other](bugs/bug-autofs-and-the-mount-waited-for-each-other.md)
- [Calls beside a memory map failed in a short outage](bugs/bug-calls-beside-a-map-failed-in-a-short-outage.md)
- [Calls deadlocked on the top directory's lock](bugs/bug-calls-deadlocked-on-the-top-directory.md)
- [A server was called caught up when its bytes were wrong or absent](bugs/bug-caught-up-without-proof.md)
- [Changes waited for servers that had never held anything](bugs/bug-changes-waited-for-idle-servers.md)
- [Changes waited for the wrong witnesses](bugs/bug-changes-waited-for-the-wrong-witnesses.md)
- [A clean stop lost what had been stored to memory maps](bugs/bug-clean-stop-lost-mapped-stores.md)
- [`meta add`, `meta drain` and `populate` reported what they had not done](bugs/bug-commands-reported-what-they-did-not-do.md)
- [A salvage lost old files that compaction had moved](bugs/bug-compaction-outran-a-down-replica.md)
- [Compaction wrote copies that an old leader refused](bugs/bug-compaction-wrote-copies-that-an-old-leader-refused.md)
- [Concurrent truncations gave ESTALE](bugs/bug-concurrent-truncations-gave-estale.md)
- [Both copies lay in one failure domain while all was said to be well](bugs/bug-copies-shared-a-failure-domain.md)
- [An arena with too few copies was never noticed](bugs/bug-copies-were-not-counted.md)
- [fsck did not check the counters of epochs and tokens](bugs/bug-counters-were-not-checked.md)
- [A report of damage could overwrite the only sound copy](bugs/bug-damage-report-chose-the-checksums.md)
- [Times and extended attributes that were damaged in memory went unnoticed](bugs/bug-damaged-times-and-attributes-went-unnoticed.md)
- [The shared locks of dead mounts filled a file](bugs/bug-dead-shared-locks-filled-a-file.md)
- [Deletes never reached a full metadata server](bugs/bug-deletes-never-reached-a-full-server.md)
- [Directory locks and file leases stay in the kernel](bugs/bug-directory-locks-and-leases-stay-in-the-kernel.md)
- [A server was called drained before its copies had been checked](bugs/bug-drained-too-soon.md)
- [Earlier stores to a map undid later calls](bugs/bug-earlier-stores-undid-later-calls.md)
- [An added server with an empty disk seemed well](bugs/bug-emptied-added-server-seemed-well.md)
- [Empty directories founded a second filesystem](bugs/bug-empty-directories-founded-a-second-filesystem.md)
- [A start on an empty directory made the real disk old](bugs/bug-empty-start-made-the-real-disk-old.md)
- [A fence gave errors to processes that had lost nothing](bugs/bug-fence-failed-bystanders.md)
- [A fenced task's mapping was written back under the next epoch](bugs/bug-fenced-mapping-was-written-back.md)
- [A fenced node destroyed its successor's frames](bugs/bug-fenced-node-destroyed-its-successors-frames.md)
- [`block remove --force` could give up a server that was up](bugs/bug-force-gave-up-a-live-server.md)
- [Founders could not change their addresses once the roster had changed](bugs/bug-founders-could-not-be-renumbered.md)
- [fsck named a sound file for bytes that it had given up](bugs/bug-fsck-named-a-file-for-bytes-that-it-had-given-up.md)
- [fsck took a slow disk for a dead one](bugs/bug-fsck-took-a-slow-disk-for-a-dead-one.md)
- [An fsync or an unlock succeeded for writes that were lost](bugs/bug-fsync-and-unlock-succeeded-for-lost-writes.md)
- [`make fuzz` failed at random](bugs/bug-fuzzing-failed-at-random.md)
- [F_GETLK named a closed file's lock](bugs/bug-getlk-named-a-closed-lock.md)
- [Deleting half of the files did not cure a full server that had missed it](bugs/bug-half-the-deletes-never-reached-a-full-server.md)
- [Archives took different files for links to one](bugs/bug-inode-numbers-collided-in-archives.md)
- [Servers without their disks and their notes founded a second filesystem](bugs/bug-late-disks-needed-a-note.md)
- [A merge or a mend that was late for a drop left bytes behind](bugs/bug-late-merge-outlived-a-drop.md)
- [A block server that was left out of a restore destroyed files](bugs/bug-left-out-server-deleted-restored-files.md)
- [A lone survivor left block servers shut](bugs/bug-a-lone-survivor-left-block-servers-shut.md)
- [A link said that a busy name was missing](bugs/bug-link-missed-a-busy-name.md)
- [`listxattr` exhausted a metadata server](bugs/bug-listxattr-exhausted-a-server.md)
- [The look-up before a create, rename or unlink was answered by guess](bugs/bug-look-ups-were-answered-by-guess.md)
- [A process that had lost its lock went on changing what it guarded](bugs/bug-lost-lock-barred-nobody.md)
- [A process that had lost its lock read the next holder's half-done work](bugs/bug-lost-lock-read-the-next-holders-work.md)
- [A piece that had once been given up was excused from every proof](bugs/bug-lost-mark-excused-a-found-piece.md)
- [`make cases` skipped eight cases](bugs/bug-make-cases-skipped-eight-cases.md)
- [Many epochs broke `fence` and `status`](bugs/bug-many-epochs-broke-fence-and-status.md)
- [Many later mounts hid a waiting rejoin from a fence](bugs/bug-many-later-mounts-hid-a-rejoin-from-a-fence.md)
- [Many open files got a mount fenced](bugs/bug-many-open-files-got-a-mount-fenced.md)
- [Many stats used up the mount's threads](bugs/bug-many-stats-used-up-the-mounts-threads.md)
- [Mending a bad sector stopped the server](bugs/bug-mend-stopped-on-a-bad-sector.md)
- [A missing device became a directory in memory](bugs/bug-missing-device-became-a-directory.md)
- [A directory that another node moved was a new one to the kernel](bugs/bug-moved-directories-got-new-nodes.md)
- [A drain or a rebuild left its new copy rotten](bugs/bug-new-copy-stayed-rotten.md)
- [Nothing went round one bad route](bugs/bug-nothing-went-round-one-bad-route.md)
- [Pages outlasted a direct write, before Linux 6.6](bugs/bug-older-kernels-kept-pages-past-a-direct-write.md)
- [One epoch took arenas without end](bugs/bug-one-epoch-took-arenas-without-end.md)
- [One large file stopped the scrubber for good](bugs/bug-one-large-file-stopped-the-scrubber.md)
- [Changes that waited for one partition stopped a mount's changes in all](bugs/bug-one-partition-took-every-slot.md)
- [One rack had most of the metadata servers' seats](bugs/bug-one-rack-had-most-of-the-seats.md)
- [One read mixed two states of a file](bugs/bug-one-read-mixed-two-states.md)
- [One restored server did not show that a history was abandoned](bugs/bug-one-restored-server-did-not-show-an-abandoned-history.md)
- [One unreachable server fenced every mount](bugs/bug-one-unreachable-server-fenced-every-mount.md)
- [One wrong row let reclaiming erase live data](bugs/bug-one-wrong-row-freed-live-data.md)
- [Open directories filled a mount](bugs/bug-open-directories-filled-a-mount.md)
- [Edges of names that are still open](bugs/bug-open-edges-of-names.md)
- [An open FIFO went stale once its name was removed](bugs/bug-open-fifo-went-stale.md)
- [`bench populate` printed its retries](bugs/bug-populate-printed-its-retries.md)
- [Readers got the kernel's old pages and sizes](bugs/bug-readers-got-the-kernels-old-pages.md)
- [Readers of the kernel's pages can get wrong bytes](bugs/bug-readers-of-pages-get-wrong-bytes.md)
- [A page that was refused after a fence failed a later task](bugs/bug-refused-page-failed-a-later-task.md)
- [No deleted file was freed while mounts kept rejoining](bugs/bug-rejoins-kept-a-census-from-ending.md)
- [A release waited for a mount whose name was taken](bugs/bug-release-waited-for-a-displaced-mount.md)
- [Renames into one directory formed a convoy](bugs/bug-renames-into-one-directory-formed-a-convoy.md)
- [A repack skipped the pieces that its first copy lacked](bugs/bug-repack-skipped-pieces.md)
- [Repair believed a wrong extent, and listed no damage](bugs/bug-repair-believed-a-wrong-extent.md)
- [A replica that lacked a file went unnoticed, and then cost the file](bugs/bug-replicas-were-never-compared.md)
- [A restart believed pages that a failed sync had never written](bugs/bug-restart-believed-unwritten-pages.md)
- [A restarted server seemed well before its log was checked](bugs/bug-restarted-server-seemed-well-before-its-log-was-checked.md)
- [After a restore, an old descriptor wrote into another node's new file](bugs/bug-restore-reused-inode-numbers.md)
- [A revocation did not reach added servers, or a block server that started alone](bugs/bug-revocation-missed-servers.md)
- [`credential revoke` said "Revoked" and revoked nothing](bugs/bug-revoke-named-nobody.md)
- [`revoke` ended nothing if the clock had gone back](bugs/bug-revoke-went-by-a-clock-that-was-behind.md)
- [An rmdir made another directory list as empty](bugs/bug-rmdir-killed-a-swapped-directory.md)
- [`rmdir` of a full directory that had been swapped gave `ESTALE`](bugs/bug-rmdir-of-a-swapped-full-directory-gave-estale.md)
- [Room never returned where holes cannot be punched](bugs/bug-room-never-returned-without-holes.md)
- [A salvage could choose a log that lacked a committed entry](bugs/bug-salvage-chose-a-log-without-a-commit.md)
- [A crash in a salvage set aside the last copy of the metadata](bugs/bug-salvage-did-not-survive-a-crash.md)
- [After a salvage, fsck called files lost that a running block server had](bugs/bug-salvage-forgot-a-block-server.md)
- [A salvage gave out arena, epoch and token numbers again](bugs/bug-salvage-reused-numbers.md)
- [After a salvage, adding servers took the votes of others](bugs/bug-salvage-reused-roster-versions.md)
- [Scattered discards took quadratic time](bugs/bug-scattered-discards-took-quadratic-time.md)
- [sendfile and io_uring lagged behind other nodes](bugs/bug-sendfile-and-io-uring-lagged.md)
- [A sendfile gave zeros beside a synced append and a chmod](bugs/bug-sendfile-gave-zeros-beside-a-chmod.md)
- [sendfile met the old end within a write](bugs/bug-sendfile-met-the-old-end-within-a-write.md)
- [Slow disks elected no leader](bugs/bug-slow-disks-elected-no-leader.md)
- [Slow publications starved a read of many extents](bugs/bug-slow-publications-starved-a-read-of-many-extents.md)
- [Small writes took the last of a quota, and the server hung](bugs/bug-small-writes-took-the-last-of-a-quota.md)
- [A squashed credential could rewrite root's files](bugs/bug-squashed-mount-rewrote-roots-files.md)
- [Status advised deleting files that had only moved](bugs/bug-status-advised-deleting-files-that-had-only-moved.md)
- [`status` asked for the renewal of a revoked credential](bugs/bug-status-asked-to-renew-a-revoked-credential.md)
- [With no leader, `status` said that nobody was catching up](bugs/bug-status-called-unknown-caught-up.md)
- [`status --json` gave `null` for no problems](bugs/bug-status-gave-null-for-no-problems.md)
- [`status` said "All is well" after a scrub had found a loss](bugs/bug-status-said-all-is-well-after-a-loss.md)
- [status showed a held mount as live](bugs/bug-status-showed-a-held-mount-as-live.md)
- [`status` took slow servers for down](bugs/bug-status-took-slow-servers-for-down.md)
- [A mount that was stopped unmounted its successor](bugs/bug-stopped-mount-unmounted-its-successor.md)
- [Stopping a mount dropped writes that had finished](bugs/bug-stopping-a-mount-dropped-finished-writes.md)
- [Stopping a mount published part of a writev](bugs/bug-stopping-a-mount-published-part-of-a-writev.md)
- [A program's zeros were taken for the kernel's](bugs/bug-stored-zeros-were-taken-for-the-kernels.md)
- [syncfs succeeded for writes that were not published](bugs/bug-syncfs-succeeded-for-unpublished-writes.md)
- [syncfs succeeded without a loop device](bugs/bug-syncfs-succeeded-without-a-loop-device.md)
- [The end of a call was guessed](bugs/bug-the-end-of-a-call-was-guessed.md)
- [The kernel checked no permission](bugs/bug-the-kernel-checked-no-permission.md)
- [The last founder never mended its store](bugs/bug-the-last-founder-never-mended-its-store.md)
- [The runbook for a salvage waited for its own next step](bugs/bug-the-salvage-runbook-waited-for-its-next-step.md)
- [The torture passed without injecting a fault](bugs/bug-the-torture-passed-without-a-fault.md)
- [The torture starved its own disks, and left servers that could not be killed](bugs/bug-the-torture-starved-its-own-disks.md)
- [The torture of a copy emptied the disks of the original](bugs/bug-torture-wiped-the-original.md)
- [Two execs waited for each other](bugs/bug-two-execs-waited-for-each-other.md)
- [Two mounts of one name overlapped, or fenced each other for ever](bugs/bug-two-mounts-of-one-name-overlapped.md)
- [Two moves refused each other in step](bugs/bug-two-moves-refused-each-other-in-step.md)
- [Two renames of one file both won](bugs/bug-two-renames-both-won.md)
- [Two salvages at once crashed the servers for good](bugs/bug-two-salvages-mixed-their-logs.md)
- [`umount` returned before the last stores were published](bugs/bug-umount-returned-before-stores-were-published.md)
- [Unread replies filled a block server](bugs/bug-unread-replies-filled-a-block-server.md)
- [A drain dropped the only sound copy while it could not be read](bugs/bug-unreadable-copy-was-dropped.md)
- [`up` started nothing beside an added server](bugs/bug-up-took-an-added-server-for-a-mount.md)
- [Thousands of waiting calls starved the router that they waited for](bugs/bug-waiting-calls-starved-their-own-router.md)
- [Witnessing overloaded the disks that had made it necessary](bugs/bug-witnessing-overloaded-slow-disks.md)
- [Writes at a file's end beside a map cleared another writer's record](bugs/bug-writes-at-the-end-beside-a-map-cleared-a-record.md)
- [Zeros over a node's own append were lost](bugs/bug-zeros-over-a-nodes-own-append-were-lost.md)
- [A background job wrote on without its lock](bugs/bug-a-background-job-wrote-on-without-its-lock.md)
- [A backup began on empty disks](bugs/bug-a-backup-began-on-empty-disks.md)
- [A backup began on old disks that had yet to be checked](bugs/bug-a-backup-began-on-unchecked-disks.md)
- [`backup end` exited with 0 though every copy of some data had gone missing](bugs/bug-a-backup-ended-well-without-its-disks.md)
- [A backup waited for a hung disk](bugs/bug-a-backup-waited-for-a-hung-disk.md)
- [The room that a backup took emptied the trash](bugs/bug-a-backups-room-emptied-the-trash.md)
- [A bind mount jumped to another hard link](bugs/bug-a-bind-mount-jumped-to-another-hard-link.md)
- [A bind moved onto a restored file](bugs/bug-a-bind-moved-onto-a-restored-file.md)
- [A block that withheld a lost lock wrote on](bugs/bug-a-block-that-withheld-a-lost-lock-wrote-on.md)
- [A mount that lived on by a bind could not follow a move](bugs/bug-a-bound-mount-could-not-follow-a-move.md)
- [A burst of readers lost every block server](bugs/bug-a-burst-of-readers-lost-every-block-server.md)
- [A whole backup of a busy farm of format 2 was refused](bugs/bug-a-busy-backup-of-format-2-was-refused.md)
- [A child's close vouched for half a file](bugs/bug-a-childs-close-vouched-for-half-a-file.md)
- [A chmod over NFS narrowed an ACL](bugs/bug-a-chmod-over-nfs-narrowed-an-acl.md)
- [A chmod over NFS was taken for the end of a copy](bugs/bug-a-chmod-over-nfs-was-taken-for-a-copy.md)
- [A create that a security module refuses could empty a file](bugs/bug-a-confined-create-could-empty-a-file.md)
- [A copy on full disks dropped earlier writes](bugs/bug-a-copy-on-full-disks-dropped-earlier-writes.md)
- [A block server confirmed writes after a disk was mounted over it](bugs/bug-a-covered-block-server-confirmed-writes.md)
- [A create acted before the kernel had checked it](bugs/bug-a-create-acted-before-it-was-checked.md)
- [A create kept a moved directory in its old parent](bugs/bug-a-create-kept-a-moved-directory-in-its-old-parent.md)
- [A dead bystander stalled the rotation of a log](bugs/bug-a-dead-bystander-stalled-a-rename.md)
- [A dead mapper's stores failed unrelated calls](bugs/bug-a-dead-mappers-stores-failed-unrelated-calls.md)
- [A dead mount's empty file replaced a good one](bugs/bug-a-dead-mounts-empty-file-replaced-a-good-one.md)
- [A dead mount's half file replaced a good one](bugs/bug-a-dead-mounts-half-file-replaced-a-good-one.md)
- [A dead server kept an empty disk from being refilled from a third copy](bugs/bug-a-dead-server-held-up-a-refill.md)
- [A node's death killed the healthy users of a map](bugs/bug-a-death-killed-the-healthy-users-of-a-map.md)
- [A death that lost nothing failed a map's other users](bugs/bug-a-death-that-lost-nothing-failed-a-map.md)
- [A very deep tree stopped the trash's commands](bugs/bug-a-deep-tree-stopped-the-trash.md)
- [A delete into the trash gave up the server that had the only copy](bugs/bug-a-delete-gave-up-a-lost-server.md)
- [A deleted shot expired while one of its partitions was down](bugs/bug-a-deleted-shot-expired-in-one-partitions-outage.md)
- [A descriptor missed a file's first ACL](bugs/bug-a-descriptor-missed-a-first-acl.md)
- [A drain made a rack vital](bugs/bug-a-drain-made-a-rack-vital.md)
- [A failed draft kept its reservation](bugs/bug-a-failed-draft-kept-its-reservation.md)
- [A rebuild that did not fit kept its server full for good](bugs/bug-a-failed-rebuild-kept-its-room.md)
- [A fast clock hid a restore from a running mount](bugs/bug-a-fast-clock-hid-a-restore-from-a-mount.md)
- [One start with a fast clock spoiled a later restore](bugs/bug-a-fast-clock-spoiled-a-restore.md)
- [A fenced node's failed task blocked its rerun](bugs/bug-a-fenced-nodes-failed-task-blocked-its-rerun.md)
- [A file that fsck had given up stopped a restore](bugs/bug-a-file-given-up-stopped-a-restore.md)
- [A file that had lost writes was renamed into place](bugs/bug-a-file-that-lost-writes-was-renamed-into-place.md)
- [A lost file in the trash stopped backups again after a restart](bugs/bug-a-file-that-was-given-up-stopped-backups-after-a-restart.md)
- [A file was given over NFS to a group that its owner is not in](bugs/bug-a-file-was-given-to-the-shown-group.md)
- [A follower read an append that was then dropped](bugs/bug-a-follower-read-an-append-that-was-dropped.md)
- [A forked worker slept through another node's post](bugs/bug-a-forked-worker-slept-through-a-post.md)
- [A freed file kept its shared delegations](bugs/bug-a-freed-file-kept-its-delegations.md)
- [A full metadata disk failed only the close](bugs/bug-a-full-metadata-disk-failed-only-the-close.md)
- [A nearly full metadata server stayed full though files were deleted](bugs/bug-a-full-metadata-server-stayed-full.md)
- [A lost metadata server that returned on a full disk was given a share](bugs/bug-a-full-spare-server-was-given-a-share.md)
- [A futex in a map was never woken](bugs/bug-a-futex-in-a-map-was-never-woken.md)
- [A healed link stayed slow](bugs/bug-a-healed-link-stayed-slow.md)
- [A hung block disk passed for well while no mount wrote to it](bugs/bug-a-hung-disk-passed-for-well.md)
- [A hung metadata disk filled the sound ones](bugs/bug-a-hung-metadata-disk-filled-the-others.md)
- [A metadata server whose disk hung kept its leads and its replicas](bugs/bug-a-hung-metadata-disk-passed-for-well.md)
- [A hung note stopped backups](bugs/bug-a-hung-note-stopped-backups.md)
- [A kept lock was taken for a turn, and a turn for a kept lock](bugs/bug-a-kept-lock-was-taken-for-a-turn.md)
- [A killed mount slept on a writer's page](bugs/bug-a-killed-mount-slept-on-a-writers-page.md)
- [A killed write left its offset behind, and a refused one dropped others](bugs/bug-a-killed-write-left-its-offset-behind.md)
- [A late discard could destroy a piece that fsck had given back](bugs/bug-a-late-discard-undid-a-repair.md)
- [A late revocation took a later delegation](bugs/bug-a-late-revocation-took-a-later-grant.md)
- [A path from `trash list` was restored through a newer link](bugs/bug-a-listed-path-was-restored-through-a-link.md)
- [A long synced write that the mount could not read was published in parts](bugs/bug-a-long-synced-write-was-published-in-parts.md)
- [A long write was left in part](bugs/bug-a-long-write-was-left-in-part.md)
- [A loss counted as heard too soon](bugs/bug-a-loss-counted-as-heard-too-soon.md)
- [A map lags behind a read](bugs/bug-a-map-lagged-behind-a-read.md)
- [A minority of seven metadata servers could take a partition's majority](bugs/bug-a-minority-of-seven-servers-could-take-a-partition.md)
- [A move upwards hid a shot's trash](bugs/bug-a-move-upwards-hid-the-trash.md)
- [A name could not be revoked without its file](bugs/bug-a-name-without-its-file-could-not-be-revoked.md)
- [A nested lock block wrote on without its lock](bugs/bug-a-nested-lock-block-wrote-on-without-its-lock.md)
- [A new name cleared a child from which a lost lock was withheld](bugs/bug-a-new-name-cleared-a-withheld-child.md)
- [A new parent hid a shot's trash from its crew](bugs/bug-a-new-parent-hid-the-trash.md)
- [A new policy hid that a directory had been emptied without one](bugs/bug-a-new-policy-hid-that-scratch-was-emptied.md)
- [A read from another mount missed its map](bugs/bug-a-read-from-another-mount-missed-its-map.md)
- [A read of pages mixed two writes](bugs/bug-a-read-of-pages-mixed-two-writes.md)
- [A reader's close kept its lock](bugs/bug-a-readers-close-kept-its-lock.md)
- [A reader's new size hid what an unseen call meant](bugs/bug-a-readers-size-hid-what-a-call-meant.md)
- [A recall lost an asynchronous read into a map](bugs/bug-a-recall-lost-an-asynchronous-read-into-a-map.md)
- [A refused create over NFS emptied the file](bugs/bug-a-refused-create-over-nfs-emptied-a-file.md)
- [A refused long write dropped earlier ones](bugs/bug-a-refused-long-write-dropped-earlier-ones.md)
- [A short write that found no room dropped the writes before it](bugs/bug-a-refused-short-write-dropped-earlier-ones.md)
- [A rejoin blamed idle and new tasks](bugs/bug-a-rejoin-blamed-idle-and-new-tasks.md)
- [`block remove` left files on bare mount points alone](bugs/bug-a-removal-left-files-on-mount-points.md)
- [A directory's rename waited for an unrelated partition](bugs/bug-a-rename-waited-for-an-unrelated-partition.md)
- [A renamed file lost what was mounted on it](bugs/bug-a-renamed-file-lost-what-was-mounted-on-it.md)
- [A renumbering was told only once](bugs/bug-a-renumbering-was-told-only-once.md)
- [The repair after an accepted loss named nothing](bugs/bug-a-repair-after-an-accepted-loss-named-nothing.md)
- [A restore brought back a revoked credential](bugs/bug-a-restore-brought-back-a-revoked-credential.md)
- [A restore expired the backup's trash](bugs/bug-a-restore-expired-the-trash.md)
- [A restore filled the metadata disks](bugs/bug-a-restore-filled-the-metadata-disks.md)
- [`trash restore` followed a link that had taken a deleted directory's name](bugs/bug-a-restore-followed-a-link-that-took-a-deleted-name.md)
- [A restore freed files that had moved on later disks](bugs/bug-a-restore-freed-files-that-had-moved-on-later-disks.md)
- [`trash restore` exited with 0 for a tree whose scratch directory came back empty](bugs/bug-a-restore-kept-quiet-about-scratch.md)
- [`trash restore` kept quiet about two kinds of gap](bugs/bug-a-restore-kept-quiet-about-two-gaps.md)
- [A restore of crashed servers went back unasked](bugs/bug-a-restore-of-crashed-servers-went-back-unasked.md)
- [A restore of stopped servers' copies on new machines forgot revocations](bugs/bug-a-restore-of-stopped-copies-on-new-machines-forgot-revocations.md)
- [A restore on new machines forgot later revocations, in silence](bugs/bug-a-restore-on-new-machines-forgot-revocations.md)
- [A restore exited with 0 without having seen every file](bugs/bug-a-restore-read-only-a-sample.md)
- [A restore took an earlier night's metadata](bugs/bug-a-restore-took-an-earlier-nights-metadata.md)
- [A restore of stopped servers took empty or older block disks](bugs/bug-a-restore-took-empty-block-disks.md)
- [`trash restore` exited with 0 for part of a tree, or the wrong one](bugs/bug-a-restore-was-partial-in-silence.md)
- [A revocation without a file missed a fast clock's credential](bugs/bug-a-revocation-missed-a-fast-clocks-credential.md)
- [A rotten file in the trash stopped every backup](bugs/bug-a-rotten-file-in-the-trash-stopped-backups.md)
- [A salvage could restore a filesystem that was in use](bugs/bug-a-salvage-restored-beside-mounts.md)
- [A sandbox did not stop `trash restore`](bugs/bug-a-sandbox-did-not-stop-a-restore.md)
- [A create's last try emptied a file that its caller might not write](bugs/bug-a-second-create-emptied-a-forbidden-file.md)
- [A second part passed for a write's first](bugs/bug-a-second-part-passed-for-a-writes-first.md)
- [A restore that was run again took older versions for missing ones](bugs/bug-a-second-restore-missed-older-versions.md)
- [A restore that was run again said that data was lost](bugs/bug-a-second-restore-missed-the-pins.md)
- [A server on a busy copy went unseen](bugs/bug-a-server-on-a-busy-copy-went-unseen.md)
- [A metadata server ran on without its directory](bugs/bug-a-server-ran-on-without-its-directory.md)
- [A shared map went back in time](bugs/bug-a-shared-map-went-back-in-time.md)
- [A shell wrote on after it had lost its lock](bugs/bug-a-shell-wrote-on-after-losing-its-lock.md)
- [A short copy was seen in part](bugs/bug-a-short-copy-was-seen-in-part.md)
- [A squashed root's stat dropped other users' names](bugs/bug-a-squashed-roots-stat-dropped-names.md)
- [A stalled leader went on renewing leases, and its successor fenced every mount](bugs/bug-a-stalled-leader-went-on-renewing.md)
- [A stalled log output had every mount fenced](bugs/bug-a-stalled-log-fenced-every-mount.md)
- [A stat waited for a reader's page](bugs/bug-a-stat-waited-for-a-readers-page.md)
- [A touch vouched for a dead mount's file](bugs/bug-a-touch-vouched-for-a-dead-mounts-file.md)
- [A truncation over NFS kept the setuid bit](bugs/bug-a-truncation-over-nfs-kept-setuid.md)
- [A directory that was twice private hid what was deleted in between](bugs/bug-a-twice-private-directory-hid-its-trash.md)
- [A witness went back together with the disk that it answered for](bugs/bug-a-witness-went-back-with-its-server.md)
- [A write failed after its own truncation](bugs/bug-a-write-failed-after-its-own-truncation.md)
- [Absent servers, pinned room and a repack emptied the trash](bugs/bug-absent-servers-emptied-the-trash.md)
- [A filesystem that had grown did not outlast every minority](bugs/bug-added-servers-brought-no-replicas.md)
- [Added metadata servers could not be renumbered](bugs/bug-added-servers-could-not-be-renumbered.md)
- [A server and all its witnesses go back to one moment](bugs/bug-all-witnesses-went-back.md)
- [An earlier pass cleared a loss that had been found](bugs/bug-an-earlier-pass-cleared-a-found-loss.md)
- [An earlier writer overwrote a running program](bugs/bug-an-earlier-writer-overwrote-a-running-program.md)
- [A program that mapped a file early was never woken](bugs/bug-an-early-mapper-was-never-woken.md)
- [An election left full devices uncompacted until the daily scrub](bugs/bug-an-election-stopped-compaction-of-full-devices.md)
- [An empty server spread a later roster after a restore](bugs/bug-an-empty-server-spread-a-later-roster.md)
- [An estimate of room raced with compactions](bugs/bug-an-estimate-of-room-raced-with-compactions.md)
- [An exclusive create made its file, and gave `EEXIST`](bugs/bug-an-exclusive-create-was-made-twice.md)
- [An exec waited for its own close](bugs/bug-an-exec-waited-for-its-own-close.md)
- [An index told of a dropped log](bugs/bug-an-index-told-of-a-dropped-log.md)
- [`trash restore` kept quiet about a scratch directory that `rsync` had emptied](bugs/bug-an-mtime-hid-that-scratch-was-emptied.md)
- [An NFS listing failed beside a rename](bugs/bug-an-nfs-listing-failed-beside-a-rename.md)
- [An NFS lock was reclaimed after another node had held it](bugs/bug-an-nfs-lock-was-reclaimed-after-another-holder.md)
- [The kernel judged by an old mode on a mount without handles](bugs/bug-an-old-mode-bound-a-mount-without-handles.md)
- [An old wait for credit cut the next one short](bugs/bug-an-old-wait-for-credit-cut-the-next-short.md)
- [An older filesystem kept too few replicas as servers were added](bugs/bug-an-older-filesystem-kept-too-few-replicas.md)
- [Under an older kernel, `msync` told of no loss](bugs/bug-an-older-kernels-msync-told-of-no-loss.md)
- [A directory that was opened showed the trash below it](bugs/bug-an-opened-directory-showed-its-old-trash.md)
- [The outage of a partition without trash renewed no other's](bugs/bug-an-outage-without-trash-renewed-none.md)
- [A copy that had nowhere to go held up the rebuild of another](bugs/bug-an-unmovable-copy-held-up-another.md)
- [A revocation that was not saved was confirmed](bugs/bug-an-unsaved-revocation-was-confirmed.md)
- [A mount that may not trace misled a squashed root](bugs/bug-an-untracing-mount-misled-a-squashed-root.md)
- [An upgrade from format 1 revived an abandoned history](bugs/bug-an-upgrade-revived-an-abandoned-history.md)
- [Another mount renamed a file that had lost writes](bugs/bug-another-mount-renamed-a-file-that-lost-writes.md)
- [Another node overwrote a running program](bugs/bug-another-node-overwrote-a-running-program.md)
- [Anybody could link any file over NFS](bugs/bug-anybody-could-link-a-file-over-nfs.md)
- [`backup end` forgot what the backup began without](bugs/bug-backup-end-forgot-what-it-began-without.md)
- [Block servers that restarted waited for metadata servers that were drained](bugs/bug-block-servers-waited-for-drained-servers.md)
- [Bare mount points passed for disks in a container](bugs/bug-bound-mount-points-passed-for-disks.md)
- [Calls waited without bound for lent names](bugs/bug-calls-waited-for-lent-names.md)
- [Twenty changes of a show's ACL hid its trash from the crew](bugs/bug-changes-of-an-acl-hid-the-trash.md)
- [Copies served before a restore](bugs/bug-copies-served-before-a-restore.md)
- [Crossed direct reads waited for each other](bugs/bug-crossed-direct-reads-waited-for-each-other.md)
- [Room that was set aside for dead mounts refused a write](bugs/bug-dead-mounts-credit-refused-a-write.md)
- [Each dead writer cost a scan of every extent](bugs/bug-each-dead-writer-cost-a-scan.md)
- [Each try to rejoin began its wait again](bugs/bug-each-rejoin-began-its-wait-again.md)
- [The bytes of an emptied file missed the trash](bugs/bug-emptied-bytes-missed-the-trash.md)
- [On full disks `ENOSPC` took a lease to come](bugs/bug-enospc-took-a-lease-to-come.md)
- [A second writer's empty file replaced a good one](bugs/bug-a-second-writers-empty-file-replaced-a-good-one.md)
- [A refused start waited for every mount](bugs/bug-a-refused-start-waited-for-every-mount.md)
- [A fenced writer kept a program busy](bugs/bug-a-fenced-writer-kept-a-program-busy.md)
- [fsck made lost+found without a trash, and gave deleted files no path](bugs/bug-fsck-ignored-the-trash.md)
- [On full disks a writer waited for credit that could not return](bugs/bug-full-disks-kept-a-writer-waiting-for-credit.md)
- [Two guesses for untraced callers showed](bugs/bug-guesses-for-untraced-callers-showed.md)
- [Holes that were exact to the byte made ordinary tools zero or miscopy data](bugs/bug-holes-finer-than-a-block-misled-tools.md)
- [A block server whose reads hung passed for well](bugs/bug-hung-block-reads-passed-for-well.md)
- [Snapshots from a block disk's last second took the only copies of new files](bugs/bug-last-second-snapshots-took-new-files.md)
- [Lost locks slowed every other task](bugs/bug-lost-locks-slowed-every-other-task.md)
- [A million open files stopped all freeing](bugs/bug-many-open-files-stopped-all-freeing.md)
- [More replicas filled the disks, and could crowd a rack](bugs/bug-more-replicas-filled-disks-and-crowded-a-rack.md)
- [New files had every copy on disks that were only mount points](bugs/bug-new-files-went-to-bare-mount-points.md)
- [The NFS export believed any user](bugs/bug-nfs-believed-any-user.md)
- [NFS confirmed writes that a fence had dropped](bugs/bug-nfs-confirmed-lost-writes.md)
- [NFS let in those whom an ACL kept out](bugs/bug-nfs-ignored-acls.md)
- [NFS let an outsider make a setgid program](bugs/bug-nfs-let-an-outsider-make-a-setgid-program.md)
- [NFS listings skipped and repeated files that nobody had touched](bugs/bug-nfs-listings-skipped-and-repeated.md)
- [The option nosymfollow was refused](bugs/bug-nosymfollow-was-refused.md)
- [Disks that all went back by a few seconds were believed](bugs/bug-notes-were-five-seconds-behind.md)
- [Old copies of block disks took the only copies of new files](bugs/bug-old-block-disks-took-the-only-copies.md)
- [One damaged store sent a restore back to the backup, unasked](bugs/bug-one-damaged-store-sent-a-restore-back.md)
- [One fast clock expired the trash](bugs/bug-one-fast-clock-expired-the-trash.md)
- [One refused write failed an open file for good](bugs/bug-one-refused-write-failed-an-open-file.md)
- [One slow clock expired the trash](bugs/bug-one-slow-clock-expired-the-trash.md)
- [One unlock excused a map for good](bugs/bug-one-unlock-excused-a-map-for-good.md)
- [Healthy servers held elections under load](bugs/bug-overload-brought-elections.md)
- [Overload stalled every caller, however little it asked](bugs/bug-overload-stalled-every-caller.md)
- [Overwritten bytes kept their room](bugs/bug-overwritten-bytes-kept-their-room.md)
- [Two pauses of a follower made the next failover take 4 s](bugs/bug-pauses-passed-for-overload.md)
- [An open backup filled the disks, and raised no alert](bugs/bug-pinned-room-was-not-counted.md)
- [Readers got bytes that were not the file's](bugs/bug-readers-got-bytes-that-were-not-the-files.md)
- [Recalls and the kernel waited for each other](bugs/bug-recalls-and-the-kernel-waited-for-each-other.md)
- [Mount points that lacked nothing passed for disks](bugs/bug-refilled-mount-points-passed-for-disks.md)
- [`paddock rm` and `trash` went round the kernel's checks](bugs/bug-rm-and-trash-went-round-the-kernel.md)
- [Samba listed an old modification time](bugs/bug-samba-listed-an-old-time.md)
- [seekdir lost its place](bugs/bug-seekdir-lost-its-place.md)
- [After a rejoin, sendfile showed a lost lock's holder the next one's bytes](bugs/bug-sendfile-showed-a-lost-locks-holder-the-next-ones-bytes.md)
- [Slow disks and links saved nothing](bugs/bug-slow-disks-and-links-saved-nothing.md)
- [A restore on standby machines forgot revocations](bugs/bug-standby-machines-forgot-revocations.md)
- [Copies that were started on new machines never heard of later revocations](bugs/bug-started-copies-never-heard-of-later-revocations.md)
- [`status` forgot a lost file that came back from the trash](bugs/bug-status-forgot-a-lost-file-in-the-trash.md)
- [Stored zeros are lost beside an `O_DSYNC` descriptor](bugs/bug-stored-zeros-were-lost-beside-a-synced-descriptor.md)
- [syncfs passed over stores to a map](bugs/bug-syncfs-passed-over-stores.md)
- [The checks of a restore had gaps](bugs/bug-the-checks-of-a-restore-had-gaps.md)
- [The kernel judged by an old ACL or mode](bugs/bug-the-kernel-judged-by-old-rights.md)
- [".." did not follow another node's move](bugs/bug-the-parent-did-not-follow-a-move.md)
- [The scrubber took a huge directory in one slice](bugs/bug-the-scrubber-took-a-directory-whole.md)
- [The top directory's new owner could not chmod it](bugs/bug-the-top-directorys-new-owner-could-not-chmod-it.md)
- [The trash expired on a stopped farm, and early after a clock was set back](bugs/bug-the-trash-expired-while-nobody-could-use-it.md)
- [The trash gave users files that they could never reach](bugs/bug-the-trash-opened-private-files.md)
- [The trash gave up too much, or nothing](bugs/bug-the-trash-was-weighed-wrongly.md)
- [`trash restore` did not follow a link to what was deleted](bugs/bug-trash-restore-stopped-at-a-symbolic-link.md)
- [`trash set` did not return on a busy farm](bugs/bug-trash-set-never-returned.md)
- [`trash restore` was silent about two more gaps](bugs/bug-two-more-gaps-were-restored-in-silence.md)
- [Two more ways showed a private trash](bugs/bug-two-more-ways-showed-a-private-trash.md)
- [Two quick renames detached mounts](bugs/bug-two-quick-renames-detached-mounts.md)
- [Waits for the size of a growing file whose pages are in use](bugs/bug-waits-for-a-growing-files-size.md)
- [Write-protecting a new file over NFS narrowed its ACL](bugs/bug-write-protecting-over-nfs-narrowed-an-acl.md)
- [A sliver's copy ended a save early](bugs/bug-a-sliver-ended-a-save-early.md)
- [Full disks dropped bytes that calls had counted](bugs/bug-full-disks-dropped-counted-bytes.md)
- [A look vouched for half a file](bugs/bug-a-look-vouched-for-half-a-file.md)
- [A later delete hid an emptying](bugs/bug-a-later-delete-hid-an-emptying.md)
- [A short outage expired the trash](bugs/bug-a-short-outage-expired-the-trash.md)
- [An `msync` without room dropped earlier writes](bugs/bug-an-msync-without-room-dropped-earlier-writes.md)
- [A killed mount's empty frame got its final name](bugs/bug-a-killed-mounts-empty-frame-got-its-final-name.md)
- [A user could not make a whiteout](bugs/whiteout-needed-root.md)
- [The unit's mount could not be remounted, and held up logins](bugs/units-mount-was-not-remounted.md)
- [One long read had parts of two writes of its own mount](bugs/one-long-read-sees-one-state-beside-a-local-writer.md)
- [One long read took a mount far past its memory](bugs/long-read-keeps-to-the-mounts-memory.md)

## Attempts that failed

- [A direct read from a disk into a map is lost now and then](bugs/open-a-direct-read-into-a-map-is-lost-now-and-then.md)
- [A killed mapper makes no close](bugs/open-a-killed-mapper-makes-no-close.md)
- [A second look-up of one name outlasts SIGKILL](bugs/open-a-second-look-up-outlasts-sigkill.md)
- [Open: without a loop device, syncfs passes over stores to a map](bugs/open-syncfs-without-a-loop-device.md)
- [Open: after a rejoin, an idle untraced task can have one change refused](bugs/open-an-idle-task-beside-a-hung-mount.md)
- [Open: long writes whose call the mount cannot read](bugs/open-long-writes-by-unseen-callers.md)
- [Edges of restores, salvages and upgrades](bugs/open-edges-of-salvages-and-upgrades.md)
- [Long calls are given up while they make progress](bugs/open-long-calls-are-given-up-while-they-move.md)
- [Edges of moved directories, and of callers that cannot be seen](bugs/open-moved-directories-get-new-nodes.md)
- [Open: a read into a map is lost if its caller is not seen](bugs/open-reads-into-maps-by-unseen-callers.md)
- [False errors from a mount that cannot see its callers](bugs/open-truncations-and-locks-of-unseen-callers.md)
- [Open: a starved reader of pages may get zeros](bugs/open-zeros-for-a-starved-reader.md)
- [Calls that still say more than they do](bugs/open-calls-that-say-more-than-they-do.md)
- [An NFS listing fails after another node has moved the directory](bugs/open-nfs-listings-fail-beside-other-nodes.md)
- [Old disks that are still believed](bugs/open-old-disks-that-are-still-believed.md)
- [What was saved through Samba shut out the rest of the crew](bugs/open-samba-shuts-out-the-crew.md)
- [What the kernel decides without a request](bugs/open-what-the-kernel-decides-unasked.md)
- [fallocate takes more than the disks hold](bugs/open-fallocate-takes-more-than-the-disks-hold.md)
- [A reader kept a closed file unclosed](bugs/open-a-reader-keeps-a-closed-file-unclosed.md)
- [A write landed inside a dying writer's call](bugs/open-a-write-lands-inside-a-dying-writers-call.md)
