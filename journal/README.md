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

- [A backup that copied the block servers first lost the files that compaction had moved](bug-a-backup-of-block-servers-lacked-moved-files.md)
- [Metadata servers that started on a backup before any block server lost moved files](bug-a-backup-that-started-first-lost-moved-files.md)
- [A block server stayed shut until a founder returned](bug-a-block-server-waited-for-a-founder.md)
- [A block server without room ignored SIGTERM](bug-a-block-server-without-room-ignored-sigterm.md)
- [A bound file, and an open directory, were freed under their users](bug-a-bound-file-was-freed.md)
- [A busy mount took minutes to rejoin, and still let some old calls through](bug-a-busy-mount-took-minutes-to-rejoin.md)
- [A bystander kept a killed task's stores](bug-a-bystander-kept-a-killed-tasks-stores.md)
- [A bystander's stat waited for the block servers](bug-a-bystanders-stat-waited-for-block-servers.md)
- [A call's append flags were ignored](bug-a-calls-append-flags-were-ignored.md)
- [A change that was given up took effect later](bug-a-change-that-was-given-up-took-effect-later.md)
- [A change to a busy directory starved](bug-a-change-to-a-busy-directory-starved.md)
- [A chmod cleared another node's append](bug-a-chmod-cleared-another-nodes-append.md)
- [A close changed the times that fstat had shown](bug-a-close-changed-the-times-that-fstat-had-shown.md)
- [A closed handle shrank the kernel's size](bug-a-closed-handle-shrank-the-kernels-size.md)
- [A cluster on one loopback address was never called well](bug-a-cluster-on-one-machine-was-never-well.md)
- [A copy was published in steps](bug-a-copy-was-published-in-steps.md)
- [A crash loop spoiled the restore that followed it](bug-a-crash-loop-spoiled-a-restore.md)
- [A killed `writev` left part of its record](bug-a-killed-writev-was-torn.md)
- [A server in a crash loop was never rebuilt](bug-a-crash-loop-was-never-rebuilt.md)
- [A shorter lease fenced mounts that had joined before an upgrade](bug-a-cut-fenced-leases-from-the-last-release.md)
- [A cut-off mount sent old pages](bug-a-cut-off-mount-sent-old-pages.md)
- [A link's target that was damaged in memory went unnoticed](bug-a-damaged-link-target-went-unnoticed.md)
- [A dead node followed its directory](bug-a-dead-node-followed-its-directory.md)
- [A raw device's waste was hidden by the other copy](bug-a-devices-waste-was-hidden-by-its-partner.md)
- [A directory's ctime stayed in the future](bug-a-directorys-ctime-stayed-in-the-future.md)
- [A directory's time stayed in the future](bug-a-directorys-time-stayed-in-the-future.md)
- [A metadata disk's last second was lost](bug-a-disks-last-second-was-lost.md)
- [A mount whose name was taken lost its open files](bug-a-displaced-mount-lost-its-open-files.md)
- [A domain with its server's name was ignored](bug-a-domain-with-its-servers-name-was-ignored.md)
- [A drain overlooked arenas that had no record](bug-a-drain-overlooked-forgotten-arenas.md)
- [A drain beside a dead server stopped all writes](bug-a-drain-stopped-all-writes.md)
- [A drained metadata server was said to be catching up](bug-a-drained-server-was-catching-up.md)
- [A dropped write stayed in the kernel's pages](bug-a-dropped-write-stayed-in-the-pages.md)
- [A failed asynchronous write truncated the file](bug-a-failed-asynchronous-write-truncated-the-file.md)
- [A failed change went on waiting at its server, and took effect later](bug-a-failed-change-went-on-waiting-at-its-server.md)
- [A failed msync's store was published later](bug-a-failed-msyncs-store-was-published-later.md)
- [A read that failed was taken for a damaged store](bug-a-failed-read-was-taken-for-damage.md)
- [A synced write that had failed landed later](bug-a-failed-synced-write-landed-later.md)
- [A synced write that failed reported its first parts as written](bug-a-failed-synced-write-reported-its-first-parts.md)
- [A failed write let the kernel clear another node's append](bug-a-failed-write-left-its-reach.md)
- [After a salvage, block servers refused every token](bug-a-fast-clock-kept-writes-out-after-a-salvage.md)
- [A clock that had been fast took away the grace of unlinked files](bug-a-fast-clock-took-away-the-grace-of-unlinked-files.md)
- [A fenced write was published by a later map](bug-a-fenced-write-was-published-by-a-later-map.md)
- [A follower of a log read zeros, before Linux 6.6](bug-a-follower-read-zeros-on-older-kernels.md)
- [A follower of a log tore its appends, and read wrong bytes](bug-a-follower-tore-appends.md)
- [A forced unmount left attributes in the kernel](bug-a-forced-unmount-left-attributes-in-the-kernel.md)
- [A forced unmount published part of a write](bug-a-forced-unmount-published-part-of-a-write.md)
- [`futimens` deadlocked with a rename once the kernel had shed its names](bug-a-forgotten-name-deadlocked-futimens.md)
- [A read of many extents starved beside writers](bug-a-fragmented-read-starved-beside-writers.md)
- [A full device stayed full](bug-a-full-device-stayed-full.md)
- [A full leader kept its lead](bug-a-full-leader-kept-its-lead.md)
- [A half-done truncation kept its space](bug-a-half-done-truncation-kept-its-space.md)
- [A held mount's open files were freed under it](bug-a-held-mount-lost-its-open-files.md)
- [After a hiccup, `status` had sound servers catching up](bug-a-hiccup-left-servers-catching-up.md)
- [A killed repair left a file with another's bytes unlisted](bug-a-killed-repair-left-a-file-unlisted.md)
- [A killed task's appends landed in its rerun's output](bug-a-killed-tasks-appends-landed-in-its-reruns-output.md)
- [A killed task's stores landed on its rerun's output](bug-a-killed-tasks-stores-landed-on-its-reruns-output.md)
- [A killed task's writes landed over its rerun's](bug-a-killed-tasks-writes-landed-over-its-reruns.md)
- [A killed writer held up the locks that were taken after it](bug-a-killed-writer-held-up-later-locks.md)
- [A large overwrite starved beside a writer](bug-a-large-overwrite-starved-beside-a-writer.md)
- [A look-up that raced a rename still detached mounts](bug-a-late-check-detached-a-parked-directory.md)
- [A reply that was taken late kept a renamed name for 2 s](bug-a-late-reply-kept-a-pinned-name.md)
- [A late reply took back a size](bug-a-late-reply-took-back-a-size.md)
- [A later mount of the same name hid a waiting rejoin from a fence](bug-a-later-mount-hid-a-rejoin-from-a-fence.md)
- [A later list of servers outlived a restore](bug-a-later-roster-outlived-a-restore.md)
- [A leader that was cut from the block servers stopped all writers](bug-a-leader-cut-from-the-block-servers-stopped-all-writers.md)
- [A link that had just turned slow refused a rejoin](bug-a-link-that-turned-slow-refused-a-rejoin.md)
- [A live namesake, or one with another credential, hid a waiting rejoin from a fence](bug-a-live-namesake-hid-a-rejoin-from-a-fence.md)
- [A writer on the reader's own mount starved a read of many extents](bug-a-local-writer-starved-a-read-of-many-extents.md)
- [A lock beside a close gave EBADF](bug-a-lock-beside-a-close-gave-ebadf.md)
- [A lock left the kernel an old size](bug-a-lock-left-the-kernel-an-old-size.md)
- [A lock outlasted SIGKILL](bug-a-lock-outlasted-sigkill.md)
- [A lock that gave EBADF stayed held](bug-a-lock-that-gave-ebadf-stayed-held.md)
- [A lock that gave EIO stayed held](bug-a-lock-that-gave-eio-stayed-held.md)
- [A long truncation was seen half done, and starved beside writers](bug-a-long-truncation-was-seen-half-done.md)
- [A loss in another file failed a slow read](bug-a-loss-in-another-file-failed-a-slow-read.md)
- [A lost lock barred the first process that had asked for it, and not its holder](bug-a-lost-lock-barred-its-first-asker.md)
- [A lost lock did not bar sendfile](bug-a-lost-lock-did-not-bar-sendfile.md)
- [A lost lock killed new tasks](bug-a-lost-lock-killed-new-tasks.md)
- [The loser of two renames hid a directory that had not changed](bug-a-lost-rename-hid-a-directory.md)
- [A map beside a synced write deadlocked the mount](bug-a-map-beside-a-synced-write-deadlocked.md)
- [A map in shared memory deadlocked the mount](bug-a-map-in-shared-memory-deadlocked.md)
- [A memory map undid a hole](bug-a-map-undid-a-hole.md)
- [A memory map undid a plain write, before Linux 6.6](bug-a-map-undid-a-plain-write-on-older-kernels.md)
- [A memory map undid a synced write](bug-a-map-undid-a-synced-write.md)
- [A memory map undid another node's stores](bug-a-map-undid-another-nodes-stores.md)
- [A mapped page overwrote confirmed writes](bug-a-mapped-page-overwrote-confirmed-writes.md)
- [A map's filler hid another node's truncation, and then undid it](bug-a-maps-filler-undid-a-truncation.md)
- [A map's last store gave way to an earlier write](bug-a-maps-last-store-gave-way-to-an-earlier-write.md)
- [A mount believed servers that had gone back](bug-a-mount-believed-servers-that-had-gone-back.md)
- [A mount refused a block server at a retired founder's address](bug-a-mount-refused-a-block-server-at-a-founders-address.md)
- [A trial of a backup at a retired founder's address stopped live mounts](bug-a-mount-trusted-a-retired-founders-address.md)
- [A mount was listed as rejoined too soon](bug-a-mount-was-listed-as-rejoined-too-soon.md)
- [A moved directory that had mounts beneath it could not be renamed](bug-a-moved-directory-could-not-be-renamed.md)
- [A FIFO or socket that had been renamed connected nobody](bug-a-moved-fifo-connected-nobody.md)
- [A directory that moved while its mounts were sought lost them](bug-a-moving-bearer-was-taken-for-none.md)
- [A new mount fenced one that was still publishing, before Linux 6.18](bug-a-new-mount-fenced-one-that-was-publishing.md)
- [A new owner cannot change the top directory's mode](bug-a-new-owner-could-not-chmod.md)
- [A scrubber's pass beside a down server forgot a loss](bug-a-pass-beside-a-down-server-forgot-a-loss.md)
- [A pause detached what was mounted on the filesystem](bug-a-pause-detached-other-mounts.md)
- [A name was found after another node had renamed it](bug-a-pinned-name-outlasted-its-rename.md)
- [A repair that followed a salvage at once left forgotten arenas](bug-a-prompt-repair-left-forgotten-arenas.md)
- [A proof of tiny files crawled](bug-a-proof-of-tiny-files-crawled.md)
- [A draft that had been published hid a later write](bug-a-published-draft-hid-a-later-write.md)
- [A quick start on an empty directory made the real disk old](bug-a-quick-empty-start-made-the-real-disk-old.md)
- [A quota stopped a metadata server](bug-a-quota-stopped-a-metadata-server.md)
- [A quota stopped block servers](bug-a-quota-stopped-block-servers.md)
- [A read after a synced write stalled for a second](bug-a-read-after-a-synced-write-stalled.md)
- [A read into a memory map was lost](bug-a-read-into-a-map-was-lost.md)
- [A read of more extents than a reply holds starved](bug-a-read-of-more-extents-than-a-reply-starved.md)
- [A piece that could be read was called lost](bug-a-readable-piece-was-called-lost.md)
- [A reader wasted a slow link](bug-a-reader-wasted-a-slow-link.md)
- [A refused lock waited for a process](bug-a-refused-lock-waited-for-a-process.md)
- [A mount lost its open files just after it rejoined, or behind one bad route](bug-a-rejoined-mount-lost-its-open-files.md)
- [A relayed lease kept a dead process's lock](bug-a-relayed-lease-kept-a-dead-holders-lock.md)
- [A release counted a mount twice](bug-a-release-counted-a-mount-twice.md)
- [A release passed over held mounts](bug-a-release-passed-over-held-mounts.md)
- [A release that waited for the leader undid a fence](bug-a-release-that-waited-for-the-leader-undid-a-fence.md)
- [A removed block server took its name back](bug-a-removed-block-server-took-its-name-back.md)
- [A removal detached too many mounts, or too few](bug-a-removed-directory-and-its-mounts.md)
- [A removed metadata server spoke for its successor](bug-a-removed-server-spoke-for-its-successor.md)
- [A rename detached what was mounted beneath a directory](bug-a-rename-detached-other-mounts.md)
- [A renewal was dated before the last credential](bug-a-renewal-was-dated-before-the-last-credential.md)
- [A repair moved pieces without a note](bug-a-repair-moved-pieces-without-a-note.md)
- [A repeated overwrite was never published](bug-a-repeated-overwrite-was-never-published.md)
- [A rerun saw stores that had given way, and lost its own](bug-a-rerun-saw-stores-that-had-given-way.md)
- [A restart beside a full server gave `ENOSPC`](bug-a-restart-beside-a-full-server-gave-enospc.md)
- [The only copy was never rebuilt from a server that kept restarting](bug-a-restarting-server-was-no-source.md)
- [A restore forgot revocations, and so did a renewal](bug-a-restore-forgot-revocations.md)
- [A retrying task kept a mount from rejoining](bug-a-retrying-task-kept-a-mount-from-rejoining.md)
- [A note of a revocation was passed over in silence](bug-a-revocation-note-was-passed-over.md)
- [With no leader, a revocation skipped the block servers](bug-a-revocation-skipped-block-servers.md)
- [A revocation whose save failed was never saved](bug-a-revocation-was-not-saved-again.md)
- [A revoked metadata server could open a block server](bug-a-revoked-server-opened-a-block-server.md)
- [A rotten record in the log's manifest went unnoticed](bug-a-rotten-manifest-went-unnoticed.md)
- [A runaway node filled the queue for a leader's mutex](bug-a-runaway-filled-the-queue-for-a-mutex.md)
- [A salvage could not find the pieces that compaction had moved](bug-a-salvage-could-not-find-moved-pieces.md)
- [A salvage from a backup lost the files that compaction had moved](bug-a-salvage-from-a-backup-lost-moved-files.md)
- [After a salvage, fsck gave two files the same bytes](bug-a-salvage-gave-two-files-the-same-bytes.md)
- [After a salvage, half-written files stood under their final names, and fsck named none](bug-a-salvage-left-half-written-files-unnamed.md)
- [After a salvage, catching up ended too soon, or never](bug-a-salvage-took-block-servers-for-whole.md)
- [A second locker read old pages](bug-a-second-locker-read-old-pages.md)
- [A thread's second synced write cleared another node's append](bug-a-second-synced-write-cleared-an-append.md)
- [An open gave ESTALE on a mount in its own PID namespace](bug-a-second-try-met-a-twin.md)
- [A seek kept the end from before a truncation](bug-a-seek-kept-the-old-end.md)
- [A metadata server that was left out of a restore replaced what was confirmed since](bug-a-server-left-out-of-a-restore-took-over.md)
- [A metadata server that ran through a restore wrecked it](bug-a-server-ran-through-a-restore.md)
- [A block server could be removed before a salvage was repaired](bug-a-server-was-removed-before-a-salvage-was-repaired.md)
- [After a salvage, a block server with the only copies was removed unasked](bug-a-server-was-removed-unasked-after-a-salvage.md)
- [A setxattr after a splice waited for itself](bug-a-setxattr-after-a-splice-waited-for-itself.md)
- [A short copy wrote beyond its count](bug-a-short-copy-wrote-beyond-its-count.md)
- [A shorter lease fenced healthy mounts](bug-a-shorter-lease-fenced-healthy-mounts.md)
- [A shorter lease left stale names](bug-a-shorter-lease-left-stale-names.md)
- [A shredded file stopped every repack](bug-a-shredded-file-stopped-every-repack.md)
- [A signal failed the sync of a large map](bug-a-signal-failed-the-sync-of-a-large-map.md)
- [A slow holder delayed changes without bound](bug-a-slow-holder-delayed-changes-without-bound.md)
- [A slow link hid a fence from a rejoin](bug-a-slow-link-hid-a-fence-from-a-rejoin.md)
- [A read that waited for a block server kept a mount from rejoining](bug-a-slow-read-held-up-a-rejoin.md)
- [A slow copy was never waited for while the other lacked the bytes](bug-a-slow-sound-copy-was-never-waited-for.md)
- [A squashed root gave its files to any group](bug-a-squashed-root-gave-files-to-any-group.md)
- [A stalled new leader kept its lead](bug-a-stalled-new-leader-kept-its-lead.md)
- [A metadata server that restarted waited for a lost rack](bug-a-start-waited-for-a-lost-rack.md)
- [A stat missed its own mount's write](bug-a-stat-missed-its-own-mounts-write.md)
- [A stopped mount left attributes in the kernel](bug-a-stopped-mount-left-attributes-in-the-kernel.md)
- [A store that followed a write was lost](bug-a-store-after-a-write-was-lost.md)
- [A read or an msync missed a store that was made beside another thread's fault](bug-a-store-beside-a-fault-was-missed.md)
- [A store into a page of a synced write was lost](bug-a-store-into-a-synced-page-was-lost.md)
- [A store outlasted its own process's truncation](bug-a-store-outlasted-its-own-truncation.md)
- [A store over another node's append was lost after a write](bug-a-store-over-an-append-was-lost-after-a-write.md)
- [A store that undid a synced write was lost](bug-a-store-that-undid-a-synced-write-was-lost.md)
- [A stray notice of a truncation never expired](bug-a-stray-notice-never-expired.md)
- [A sweep after a salvage destroyed moved pieces](bug-a-sweep-after-a-salvage-destroyed-moved-pieces.md)
- [A synced append was also published over another node's](bug-a-synced-append-replaced-another-nodes.md)
- [A synced copy beside a reader went in steps](bug-a-synced-copy-beside-a-reader-went-in-steps.md)
- [A synced write further on cleared another node's append](bug-a-synced-write-cleared-another-nodes-append.md)
- [A synced write into another node's append cleared the rest of it](bug-a-synced-write-cleared-the-rest-of-an-append.md)
- [A synced write returned before it was published](bug-a-synced-write-returned-unpublished.md)
- [A task ended with status 0 before its output was published](bug-a-task-ended-well-before-its-output-was-saved.md)
- [A trial of a backup made live mounts refuse every call](bug-a-trial-of-a-backup-stopped-live-mounts.md)
- [A backup that was tried beside its original destroyed the original's files](bug-a-trial-restore-destroyed-the-original.md)
- [A trial's mount was led to the original](bug-a-trials-mount-reached-the-original.md)
- [A truncation that lengthened a file cleared another node's append](bug-a-truncation-cleared-another-nodes-append.md)
- [After 2 s, a revoked server's own word opened a block server](bug-a-wait-made-one-servers-word-enough.md)
- [A waiting create stopped all freeing](bug-a-waiting-create-stopped-all-freeing.md)
- [A waiting rejoin undid a fence](bug-a-waiting-rejoin-undid-a-fence.md)
- [A release that was still waiting undid a fence](bug-a-waiting-release-undid-a-fence.md)
- [A watch of the top directory got names that no file has](bug-a-watch-of-the-root-got-false-names.md)
- [A write from its file's own map waited for itself](bug-a-write-from-its-own-map-waited-for-itself.md)
- [A write to the log stopped the tests' clock](bug-a-write-stopped-virtual-time.md)
- [A writer avoided a sound server for as long as another failed](bug-a-writer-avoided-a-sound-server-for-good.md)
- [A writer said `ENOSPC` beside empty servers](bug-a-writer-gave-up-beside-empty-servers.md)
- [A writer waited longer for each disk that it could not reach](bug-a-writer-waited-longer-for-each-unreachable-disk.md)
- [A writer went back and forth between servers that it could not reach](bug-a-writer-went-back-to-unreachable-servers.md)
- [Calls that were given up filled a connection, and waiters shut out the calls that would end their wait](bug-abandoned-calls-filled-connections.md)
- [`access` misled a squashed root about directories and overlays](bug-access-misled-a-squashed-root-of-directories-and-overlays.md)
- [Access said yes to a squashed root](bug-access-said-yes-to-a-squashed-root.md)
- [`access` through an overlay refused a user its own file](bug-access-through-an-overlay-said-no.md)
- [Limits that the documents admitted, and that no test showed](bug-admitted-limits-had-no-tests.md)
- [An allocation cleared another node's append in a mapped page](bug-an-allocation-cleared-another-nodes-append.md)
- [An append by AIO overwrote other nodes' appends](bug-an-append-by-aio-overwrote-others.md)
- [An append from its own map went in parts](bug-an-append-from-its-own-map-went-in-parts.md)
- [An append's guessed size outlasted a truncation](bug-an-appends-guessed-size-lasted.md)
- [An arena with many ranges never healed](bug-an-arena-with-many-ranges-never-healed.md)
- [An earlier release undid a fence](bug-an-earlier-release-undid-a-fence.md)
- [An election freed a held mount's open files](bug-an-election-freed-a-held-mounts-files.md)
- [An exit counted as having heard of a loss](bug-an-exit-counted-as-hearing-of-a-loss.md)
- [An interrupted unlock kept its lock](bug-an-interrupted-unlock-kept-its-lock.md)
- [An old block server took its name back while its replacement caught up](bug-an-old-disk-displaced-its-replacement.md)
- [An old disk was too full to catch up](bug-an-old-disk-was-too-full-to-catch-up.md)
- [An old server could resume a punch past its start](bug-an-old-server-could-resume-a-punch-past-its-start.md)
- [After an older backup had been restored, a newer one lost files that nobody had changed](bug-an-older-backup-spoiled-a-newer.md)
- [An open file's lock outlasted its close](bug-an-open-files-lock-outlasted-its-close.md)
- [An outage dropped a map's stores, though no call was made in it](bug-an-outage-dropped-a-maps-stores.md)
- [An overtaken stat let an owner give a file back to its old group](bug-an-overtaken-stat-gave-a-group.md)
- [An owner gave a file back to a group that it was not in](bug-an-owner-gave-a-file-back-to-its-old-group.md)
- [A restore that had been undone condemned the servers of the next](bug-an-undone-restore-condemned-the-restored.md)
- [An append's flag cannot be heeded where its call is not seen](bug-an-unseen-append-flag-cannot-be-heeded.md)
- [A caller outside the mount's PID namespace had no supplementary groups](bug-an-unseen-caller-had-no-groups.md)
- [A caller that is not seen outlasts SIGKILL](bug-an-unseen-caller-outlasts-sigkill.md)
- [An unseen holder read past its lost lock](bug-an-unseen-holder-read-past-its-lost-lock.md)
- [An unseen caller's open was taken for a rename](bug-an-unseen-open-was-taken-for-a-rename.md)
- [The kernel still answered some renames from outside the mount's PID namespace](bug-an-unseen-rename-was-answered-by-the-kernel.md)
- [A rolling upgrade could leave a truncation half done](bug-an-upgrade-left-a-truncation-half-done.md)
- [Another user's long synced appends were torn](bug-another-users-synced-appends-were-torn.md)
- [autofs and the mount waited for each other](bug-autofs-and-the-mount-waited-for-each-other.md)
- [Calls beside a memory map failed in a short outage](bug-calls-beside-a-map-failed-in-a-short-outage.md)
- [Calls deadlocked on the top directory's lock](bug-calls-deadlocked-on-the-top-directory.md)
- [A server was called caught up when its bytes were wrong or absent](bug-caught-up-without-proof.md)
- [Changes waited for servers that had never held anything](bug-changes-waited-for-idle-servers.md)
- [Changes waited for the wrong witnesses](bug-changes-waited-for-the-wrong-witnesses.md)
- [A clean stop lost what had been stored to memory maps](bug-clean-stop-lost-mapped-stores.md)
- [`meta add`, `meta drain` and `populate` reported what they had not done](bug-commands-reported-what-they-did-not-do.md)
- [A salvage lost old files that compaction had moved](bug-compaction-outran-a-down-replica.md)
- [Compaction wrote copies that an old leader refused](bug-compaction-wrote-copies-that-an-old-leader-refused.md)
- [Concurrent truncations gave ESTALE](bug-concurrent-truncations-gave-estale.md)
- [Both copies lay in one failure domain while all was said to be well](bug-copies-shared-a-failure-domain.md)
- [An arena with too few copies was never noticed](bug-copies-were-not-counted.md)
- [fsck did not check the counters of epochs and tokens](bug-counters-were-not-checked.md)
- [A report of damage could overwrite the only sound copy](bug-damage-report-chose-the-checksums.md)
- [Times and extended attributes that were damaged in memory went unnoticed](bug-damaged-times-and-attributes-went-unnoticed.md)
- [The shared locks of dead mounts filled a file](bug-dead-shared-locks-filled-a-file.md)
- [Deletes never reached a full metadata server](bug-deletes-never-reached-a-full-server.md)
- [Directory locks and file leases stay in the kernel](bug-directory-locks-and-leases-stay-in-the-kernel.md)
- [A server was called drained before its copies had been checked](bug-drained-too-soon.md)
- [Earlier stores to a map undid later calls](bug-earlier-stores-undid-later-calls.md)
- [An added server with an empty disk seemed well](bug-emptied-added-server-seemed-well.md)
- [Empty directories founded a second filesystem](bug-empty-directories-founded-a-second-filesystem.md)
- [A start on an empty directory made the real disk old](bug-empty-start-made-the-real-disk-old.md)
- [A fence gave errors to processes that had lost nothing](bug-fence-failed-bystanders.md)
- [A fenced task's mapping was written back under the next epoch](bug-fenced-mapping-was-written-back.md)
- [A fenced node destroyed its successor's frames](bug-fenced-node-destroyed-its-successors-frames.md)
- [`block remove --force` could give up a server that was up](bug-force-gave-up-a-live-server.md)
- [Founders could not change their addresses once the roster had changed](bug-founders-could-not-be-renumbered.md)
- [fsck named a sound file for bytes that it had given up](bug-fsck-named-a-file-for-bytes-that-it-had-given-up.md)
- [fsck took a slow disk for a dead one](bug-fsck-took-a-slow-disk-for-a-dead-one.md)
- [An fsync or an unlock succeeded for writes that were lost](bug-fsync-and-unlock-succeeded-for-lost-writes.md)
- [`make fuzz` failed at random](bug-fuzzing-failed-at-random.md)
- [F_GETLK named a closed file's lock](bug-getlk-named-a-closed-lock.md)
- [Deleting half of the files did not cure a full server that had missed it](bug-half-the-deletes-never-reached-a-full-server.md)
- [Archives took different files for links to one](bug-inode-numbers-collided-in-archives.md)
- [Servers without their disks and their notes founded a second filesystem](bug-late-disks-needed-a-note.md)
- [A merge or a mend that was late for a drop left bytes behind](bug-late-merge-outlived-a-drop.md)
- [A block server that was left out of a restore destroyed files](bug-left-out-server-deleted-restored-files.md)
- [A lone survivor left block servers shut](bug-a-lone-survivor-left-block-servers-shut.md)
- [A link said that a busy name was missing](bug-link-missed-a-busy-name.md)
- [`listxattr` exhausted a metadata server](bug-listxattr-exhausted-a-server.md)
- [The look-up before a create, rename or unlink was answered by guess](bug-look-ups-were-answered-by-guess.md)
- [A process that had lost its lock went on changing what it guarded](bug-lost-lock-barred-nobody.md)
- [A process that had lost its lock read the next holder's half-done work](bug-lost-lock-read-the-next-holders-work.md)
- [A piece that had once been given up was excused from every proof](bug-lost-mark-excused-a-found-piece.md)
- [`make cases` skipped eight cases](bug-make-cases-skipped-eight-cases.md)
- [Many epochs broke `fence` and `status`](bug-many-epochs-broke-fence-and-status.md)
- [Many later mounts hid a waiting rejoin from a fence](bug-many-later-mounts-hid-a-rejoin-from-a-fence.md)
- [Many open files got a mount fenced](bug-many-open-files-got-a-mount-fenced.md)
- [Many stats used up the mount's threads](bug-many-stats-used-up-the-mounts-threads.md)
- [Mending a bad sector stopped the server](bug-mend-stopped-on-a-bad-sector.md)
- [A missing device became a directory in memory](bug-missing-device-became-a-directory.md)
- [A directory that another node moved was a new one to the kernel](bug-moved-directories-got-new-nodes.md)
- [A drain or a rebuild left its new copy rotten](bug-new-copy-stayed-rotten.md)
- [Nothing went round one bad route](bug-nothing-went-round-one-bad-route.md)
- [Pages outlasted a direct write, before Linux 6.6](bug-older-kernels-kept-pages-past-a-direct-write.md)
- [One epoch took arenas without end](bug-one-epoch-took-arenas-without-end.md)
- [One large file stopped the scrubber for good](bug-one-large-file-stopped-the-scrubber.md)
- [Changes that waited for one partition stopped a mount's changes in all](bug-one-partition-took-every-slot.md)
- [One rack had most of the metadata servers' seats](bug-one-rack-had-most-of-the-seats.md)
- [One read mixed two states of a file](bug-one-read-mixed-two-states.md)
- [One restored server did not show that a history was abandoned](bug-one-restored-server-did-not-show-an-abandoned-history.md)
- [One unreachable server fenced every mount](bug-one-unreachable-server-fenced-every-mount.md)
- [One wrong row let reclaiming erase live data](bug-one-wrong-row-freed-live-data.md)
- [Open directories filled a mount](bug-open-directories-filled-a-mount.md)
- [Edges of names that are still open](bug-open-edges-of-names.md)
- [An open FIFO went stale once its name was removed](bug-open-fifo-went-stale.md)
- [`bench populate` printed its retries](bug-populate-printed-its-retries.md)
- [Readers got the kernel's old pages and sizes](bug-readers-got-the-kernels-old-pages.md)
- [Readers of the kernel's pages can get wrong bytes](bug-readers-of-pages-get-wrong-bytes.md)
- [A page that was refused after a fence failed a later task](bug-refused-page-failed-a-later-task.md)
- [No deleted file was freed while mounts kept rejoining](bug-rejoins-kept-a-census-from-ending.md)
- [A release waited for a mount whose name was taken](bug-release-waited-for-a-displaced-mount.md)
- [Renames into one directory formed a convoy](bug-renames-into-one-directory-formed-a-convoy.md)
- [A repack skipped the pieces that its first copy lacked](bug-repack-skipped-pieces.md)
- [Repair believed a wrong extent, and listed no damage](bug-repair-believed-a-wrong-extent.md)
- [A replica that lacked a file went unnoticed, and then cost the file](bug-replicas-were-never-compared.md)
- [A restart believed pages that a failed sync had never written](bug-restart-believed-unwritten-pages.md)
- [A restarted server seemed well before its log was checked](bug-restarted-server-seemed-well-before-its-log-was-checked.md)
- [After a restore, an old descriptor wrote into another node's new file](bug-restore-reused-inode-numbers.md)
- [A revocation did not reach added servers, or a block server that started alone](bug-revocation-missed-servers.md)
- [`credential revoke` said "Revoked" and revoked nothing](bug-revoke-named-nobody.md)
- [`revoke` ended nothing if the clock had gone back](bug-revoke-went-by-a-clock-that-was-behind.md)
- [An rmdir made another directory list as empty](bug-rmdir-killed-a-swapped-directory.md)
- [`rmdir` of a full directory that had been swapped gave `ESTALE`](bug-rmdir-of-a-swapped-full-directory-gave-estale.md)
- [Room never returned where holes cannot be punched](bug-room-never-returned-without-holes.md)
- [A salvage could choose a log that lacked a committed entry](bug-salvage-chose-a-log-without-a-commit.md)
- [A crash in a salvage set aside the last copy of the metadata](bug-salvage-did-not-survive-a-crash.md)
- [After a salvage, fsck called files lost that a running block server had](bug-salvage-forgot-a-block-server.md)
- [A salvage gave out arena, epoch and token numbers again](bug-salvage-reused-numbers.md)
- [After a salvage, adding servers took the votes of others](bug-salvage-reused-roster-versions.md)
- [Scattered discards took quadratic time](bug-scattered-discards-took-quadratic-time.md)
- [sendfile and io_uring lagged behind other nodes](bug-sendfile-and-io-uring-lagged.md)
- [A sendfile gave zeros beside a synced append and a chmod](bug-sendfile-gave-zeros-beside-a-chmod.md)
- [sendfile met the old end within a write](bug-sendfile-met-the-old-end-within-a-write.md)
- [Slow disks elected no leader](bug-slow-disks-elected-no-leader.md)
- [Slow publications starved a read of many extents](bug-slow-publications-starved-a-read-of-many-extents.md)
- [Small writes took the last of a quota, and the server hung](bug-small-writes-took-the-last-of-a-quota.md)
- [A squashed credential could rewrite root's files](bug-squashed-mount-rewrote-roots-files.md)
- [Status advised deleting files that had only moved](bug-status-advised-deleting-files-that-had-only-moved.md)
- [`status` asked for the renewal of a revoked credential](bug-status-asked-to-renew-a-revoked-credential.md)
- [With no leader, `status` said that nobody was catching up](bug-status-called-unknown-caught-up.md)
- [`status --json` gave `null` for no problems](bug-status-gave-null-for-no-problems.md)
- [`status` said "All is well" after a scrub had found a loss](bug-status-said-all-is-well-after-a-loss.md)
- [status showed a held mount as live](bug-status-showed-a-held-mount-as-live.md)
- [`status` took slow servers for down](bug-status-took-slow-servers-for-down.md)
- [A mount that was stopped unmounted its successor](bug-stopped-mount-unmounted-its-successor.md)
- [Stopping a mount dropped writes that had finished](bug-stopping-a-mount-dropped-finished-writes.md)
- [Stopping a mount published part of a writev](bug-stopping-a-mount-published-part-of-a-writev.md)
- [A program's zeros were taken for the kernel's](bug-stored-zeros-were-taken-for-the-kernels.md)
- [syncfs succeeded for writes that were not published](bug-syncfs-succeeded-for-unpublished-writes.md)
- [syncfs succeeded without a loop device](bug-syncfs-succeeded-without-a-loop-device.md)
- [The end of a call was guessed](bug-the-end-of-a-call-was-guessed.md)
- [The kernel checked no permission](bug-the-kernel-checked-no-permission.md)
- [The last founder never mended its store](bug-the-last-founder-never-mended-its-store.md)
- [The runbook for a salvage waited for its own next step](bug-the-salvage-runbook-waited-for-its-next-step.md)
- [The torture passed without injecting a fault](bug-the-torture-passed-without-a-fault.md)
- [The torture starved its own disks, and left servers that could not be killed](bug-the-torture-starved-its-own-disks.md)
- [The torture of a copy emptied the disks of the original](bug-torture-wiped-the-original.md)
- [Two execs waited for each other](bug-two-execs-waited-for-each-other.md)
- [Two mounts of one name overlapped, or fenced each other for ever](bug-two-mounts-of-one-name-overlapped.md)
- [Two moves refused each other in step](bug-two-moves-refused-each-other-in-step.md)
- [Two renames of one file both won](bug-two-renames-both-won.md)
- [Two salvages at once crashed the servers for good](bug-two-salvages-mixed-their-logs.md)
- [`umount` returned before the last stores were published](bug-umount-returned-before-stores-were-published.md)
- [Unread replies filled a block server](bug-unread-replies-filled-a-block-server.md)
- [A drain dropped the only sound copy while it could not be read](bug-unreadable-copy-was-dropped.md)
- [`up` started nothing beside an added server](bug-up-took-an-added-server-for-a-mount.md)
- [Thousands of waiting calls starved the router that they waited for](bug-waiting-calls-starved-their-own-router.md)
- [Witnessing overloaded the disks that had made it necessary](bug-witnessing-overloaded-slow-disks.md)
- [Writes at a file's end beside a map cleared another writer's record](bug-writes-at-the-end-beside-a-map-cleared-a-record.md)
- [Zeros over a node's own append were lost](bug-zeros-over-a-nodes-own-append-were-lost.md)

## Attempts that failed

- [A direct read from a disk into a map is lost now and then](open-a-direct-read-into-a-map-is-lost-now-and-then.md)
- [A fast clock hides a restore from a running mount](open-a-fast-clock-hides-a-restore-from-a-mount.md)
- [One start with a fast clock spoils a later restore](open-a-fast-clock-spoils-a-restore.md)
- [A killed mapper makes no close](open-a-killed-mapper-makes-no-close.md)
- [A map lags behind a read](open-a-map-lags-behind-a-read.md)
- [A second look-up of one name outlasts SIGKILL](open-a-second-look-up-outlasts-sigkill.md)
- [A short copy was seen in part](open-a-short-copy-was-seen-in-part.md)
- [A server and all its witnesses go back to one moment](open-all-witnesses-go-back.md)
- [Open: copies by unseen callers go in steps](open-copies-by-unseen-callers.md)
- [Edges of restores, salvages and upgrades](open-edges-of-salvages-and-upgrades.md)
- [Long calls are given up while they make progress](open-long-calls-are-given-up-while-they-move.md)
- [Edges of moved directories, and of callers that cannot be seen](open-moved-directories-get-new-nodes.md)
- [Overwritten bytes keep their room](open-overwritten-bytes-keep-their-room.md)
- [Open: a read into a map is lost if its caller is not seen](open-reads-into-maps-by-unseen-callers.md)
- [Stored zeros are lost beside an `O_DSYNC` descriptor](open-stored-zeros-are-lost-beside-a-synced-descriptor.md)
- [False errors from a mount that cannot see its callers](open-truncations-and-locks-of-unseen-callers.md)
- [Waits for the size of a growing file whose pages are in use](open-waits-for-a-growing-files-size.md)
- [Open: a starved reader of pages may get zeros](open-zeros-for-a-starved-reader.md)
