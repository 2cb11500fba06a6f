# The journal

One file for each decision: the problem, the options with their numbers, the choice, and what we got wrong.
[ARCHITECTURE.md](../ARCHITECTURE.md) says how things are now. These say why.

| Metadata | |
|---|---|
| [store.md](store.md) | Why a state machine of our own in many Raft groups, and not etcd |
| [transactions.md](transactions.md) | Why the leader decides a transaction before the log, and how one spans partitions |
| [partitions.md](partitions.md) | What partitions buy, and what they cost |
| [commits.md](commits.md) | Where a commit's time goes, and what shortened it |
| [amnesia.md](amnesia.md) | How a server learns that its disk is old |
| [fencing.md](fencing.md) | Fences, seals, and knowing which files are open |
| [permissions.md](permissions.md) | Why the servers check permissions |
| [locks.md](locks.md) | Why locks are stored, and what happens when a holder is fenced |

| File data | |
|---|---|
| [arena-layout.md](arena-layout.md) | How arenas lie on the disk |
| [data-path.md](data-path.md) | What a write to a block server costs, and what frames do |
| [healing.md](healing.md) | How block servers are healed |
| [reclaiming.md](reclaiming.md) | Giving space back in seconds, and preferring a leak to a wrong free |
| [checker.md](checker.md) | One set of rules for fsck and the scrubber, and how fast they run |

| Mounts and connections | |
|---|---|
| [caching.md](caching.md) | A cache that is never stale, and what the kernel may keep |
| [shelves.md](shelves.md) | Filling a cold cache, many names at a time |
| [mount.md](mount.md) | What a file costs in the kernel |
| [look-ups.md](look-ups.md) | Look-ups that were once answered by guess, and why the names of files are not lent |
| [write-atomicity.md](write-atomicity.md) | Finding the end of a `write` that the kernel has cut into parts |
| [cpu-per-call.md](cpu-per-call.md) | What a call costs in CPU, and which savings we left |
| [rpc.md](rpc.md) | Which library carries calls |
| [credentials.md](credentials.md) | Roles, revocation, and floods of strangers |
| [overload.md](overload.md) | Too much load, and one runaway node |

| Measuring it and breaking it | |
|---|---|
| [baseline.md](baseline.md) | The first whole version, against which later figures are read |
| [speed.md](speed.md) | The bottleneck as it moved, on one machine |
| [scale.md](scale.md) | What changed on separate machines |
| [judges.md](judges.md) | One load and one judge, for the simulation and the torture |
| [torture.md](torture.md) | Faults on real processes, on a network that is all loopback |
| [reviews.md](reviews.md) | A second reading of the protocols, and of every test that its author changed |
| [bugs.md](bugs.md) | The bugs that were found up to `f7c9a75`: symptom, cause and fix |

## One file for each bug

Those fixed since `f7c9a75`. [costs.md](costs.md) has what the fixes cost, and [fault-tests.md](fault-tests.md) the fault tests that failed or were changed meanwhile.

- [A block server stayed shut until a founder returned](bug-a-block-server-waited-for-a-founder.md)
- [A bystander's stat waited for the block servers](bug-a-bystanders-stat-waited-for-block-servers.md)
- [A call's append flags were ignored](bug-a-calls-append-flags-were-ignored.md)
- [A change that was given up took effect later](bug-a-change-that-was-given-up-took-effect-later.md)
- [A close changed the times that fstat had shown](bug-a-close-changed-the-times-that-fstat-had-shown.md)
- [A cluster on one loopback address was never called well](bug-a-cluster-on-one-machine-was-never-well.md)
- [A raw device's waste was hidden by the other copy](bug-a-devices-waste-was-hidden-by-its-partner.md)
- [A metadata disk's last second was lost](bug-a-disks-last-second-was-lost.md)
- [A drain beside a dead server stopped all writes](bug-a-drain-stopped-all-writes.md)
- [A read that failed was taken for a damaged store](bug-a-failed-read-was-taken-for-damage.md)
- [A fenced write was published by a later map](bug-a-fenced-write-was-published-by-a-later-map.md)
- [A follower of a log tore its appends, and read wrong bytes](bug-a-follower-tore-appends.md)
- [A forced unmount published part of a write](bug-a-forced-unmount-published-part-of-a-write.md)
- [A held mount's open files were freed under it](bug-a-held-mount-lost-its-open-files.md)
- [A killed task's writes landed over its rerun's](bug-a-killed-tasks-writes-landed-over-its-reruns.md)
- [A killed writer held up the locks that were taken after it](bug-a-killed-writer-held-up-later-locks.md)
- [A memory map undid a synced write](bug-a-map-undid-a-synced-write.md)
- [A mapped page overwrote confirmed writes](bug-a-mapped-page-overwrote-confirmed-writes.md)
- [A read into a memory map was lost](bug-a-read-into-a-map-was-lost.md)
- [A retrying task kept a mount from rejoining](bug-a-retrying-task-kept-a-mount-from-rejoining.md)
- [With no leader, a revocation skipped the block servers](bug-a-revocation-skipped-block-servers.md)
- [A second locker read old pages](bug-a-second-locker-read-old-pages.md)
- [A metadata server that was left out of a restore replaced what was confirmed since](bug-a-server-left-out-of-a-restore-took-over.md)
- [A slow copy was never waited for while the other lacked the bytes](bug-a-slow-sound-copy-was-never-waited-for.md)
- [A metadata server that restarted waited for a lost rack](bug-a-start-waited-for-a-lost-rack.md)
- [A stat missed its own mount's write](bug-a-stat-missed-its-own-mounts-write.md)
- [A stopped mount left attributes in the kernel](bug-a-stopped-mount-left-attributes-in-the-kernel.md)
- [A store that followed a write was lost](bug-a-store-after-a-write-was-lost.md)
- [A synced write returned before it was published](bug-a-synced-write-returned-unpublished.md)
- [A task ended with status 0 before its output was published](bug-a-task-ended-well-before-its-output-was-saved.md)
- [A backup that was tried beside its original destroyed the original's files](bug-a-trial-restore-destroyed-the-original.md)
- [A watch of the top directory got names that no file has](bug-a-watch-of-the-root-got-false-names.md)
- [A writer avoided a sound server for as long as another failed](bug-a-writer-avoided-a-sound-server-for-good.md)
- [A writer said `ENOSPC` beside empty servers](bug-a-writer-gave-up-beside-empty-servers.md)
- [A writer went back and forth between servers that it could not reach](bug-a-writer-went-back-to-unreachable-servers.md)
- [Calls that were given up filled a connection, and waiters shut out the calls that would end their wait](bug-abandoned-calls-filled-connections.md)
- [An append's guessed size outlasted a truncation](bug-an-appends-guessed-size-lasted.md)
- [Another user's long synced appends were torn](bug-another-users-synced-appends-were-torn.md)
- [Calls deadlocked on the top directory's lock](bug-calls-deadlocked-on-the-top-directory.md)
- [A server was called caught up when its bytes were wrong or absent](bug-caught-up-without-proof.md)
- [Changes waited for the wrong witnesses](bug-changes-waited-for-the-wrong-witnesses.md)
- [A clean stop lost what had been stored to memory maps](bug-clean-stop-lost-mapped-stores.md)
- [`meta add`, `meta drain` and `populate` reported what they had not done](bug-commands-reported-what-they-did-not-do.md)
- [A salvage lost old files that compaction had moved](bug-compaction-outran-a-down-replica.md)
- [Both copies lay in one failure domain while all was said to be well](bug-copies-shared-a-failure-domain.md)
- [An arena with too few copies was never noticed](bug-copies-were-not-counted.md)
- [fsck did not check the counters of epochs and tokens](bug-counters-were-not-checked.md)
- [A report of damage could overwrite the only sound copy](bug-damage-report-chose-the-checksums.md)
- [The shared locks of dead mounts filled a file](bug-dead-shared-locks-filled-a-file.md)
- [A server was called drained before its copies had been checked](bug-drained-too-soon.md)
- [Earlier stores to a map undid later calls](bug-earlier-stores-undid-later-calls.md)
- [An added server with an empty disk seemed well](bug-emptied-added-server-seemed-well.md)
- [Empty directories founded a second filesystem](bug-empty-directories-founded-a-second-filesystem.md)
- [A start on an empty directory made the real disk old](bug-empty-start-made-the-real-disk-old.md)
- [A fence gave errors to processes that had lost nothing](bug-fence-failed-bystanders.md)
- [A fenced task's mapping was written back under the next epoch](bug-fenced-mapping-was-written-back.md)
- [A fenced node destroyed its successor's frames](bug-fenced-node-destroyed-its-successors-frames.md)
- [Founders could not change their addresses once the roster had changed](bug-founders-could-not-be-renumbered.md)
- [An fsync or an unlock succeeded for writes that were lost](bug-fsync-and-unlock-succeeded-for-lost-writes.md)
- [`make fuzz` failed at random](bug-fuzzing-failed-at-random.md)
- [Archives took different files for links to one](bug-inode-numbers-collided-in-archives.md)
- [A merge or a mend that was late for a drop left bytes behind](bug-late-merge-outlived-a-drop.md)
- [A block server that was left out of a restore destroyed files](bug-left-out-server-deleted-restored-files.md)
- [The look-up before a create, rename or unlink was answered by guess](bug-look-ups-were-answered-by-guess.md)
- [A process that had lost its lock went on changing what it guarded](bug-lost-lock-barred-nobody.md)
- [A process that had lost its lock read the next holder's half-done work](bug-lost-lock-read-the-next-holders-work.md)
- [A piece that had once been given up was excused from every proof](bug-lost-mark-excused-a-found-piece.md)
- [Many stats used up the mount's threads](bug-many-stats-used-up-the-mounts-threads.md)
- [Mending a bad sector stopped the server](bug-mend-stopped-on-a-bad-sector.md)
- [A missing device became a directory in memory](bug-missing-device-became-a-directory.md)
- [A drain or a rebuild left its new copy rotten](bug-new-copy-stayed-rotten.md)
- [One large file stopped the scrubber for good](bug-one-large-file-stopped-the-scrubber.md)
- [Changes that waited for one partition stopped a mount's changes in all](bug-one-partition-took-every-slot.md)
- [One wrong row let reclaiming erase live data](bug-one-wrong-row-freed-live-data.md)
- [An open FIFO went stale once its name was removed](bug-open-fifo-went-stale.md)
- [Readers got the kernel's old pages and sizes](bug-readers-got-the-kernels-old-pages.md)
- [A page that was refused after a fence failed a later task](bug-refused-page-failed-a-later-task.md)
- [A repack skipped the pieces that its first copy lacked](bug-repack-skipped-pieces.md)
- [Repair believed a wrong extent, and listed no damage](bug-repair-believed-a-wrong-extent.md)
- [A replica that lacked a file went unnoticed, and then cost the file](bug-replicas-were-never-compared.md)
- [A restart believed pages that a failed sync had never written](bug-restart-believed-unwritten-pages.md)
- [A restarted server seemed well before its log was checked](bug-restarted-server-seemed-well-before-its-log-was-checked.md)
- [After a restore, an old descriptor wrote into another node's new file](bug-restore-reused-inode-numbers.md)
- [A revocation did not reach added servers, or a block server that started alone](bug-revocation-missed-servers.md)
- [`credential revoke` said "Revoked" and revoked nothing](bug-revoke-named-nobody.md)
- [A salvage could choose a log that lacked a committed entry](bug-salvage-chose-a-log-without-a-commit.md)
- [A crash in a salvage set aside the last copy of the metadata](bug-salvage-did-not-survive-a-crash.md)
- [After a salvage, fsck called files lost that a running block server had](bug-salvage-forgot-a-block-server.md)
- [A salvage gave out arena, epoch and token numbers again](bug-salvage-reused-numbers.md)
- [After a salvage, adding servers took the votes of others](bug-salvage-reused-roster-versions.md)
- [Slow disks elected no leader](bug-slow-disks-elected-no-leader.md)
- [A squashed credential could rewrite root's files](bug-squashed-mount-rewrote-roots-files.md)
- [With no leader, `status` said that nobody was catching up](bug-status-called-unknown-caught-up.md)
- [`status --json` gave `null` for no problems](bug-status-gave-null-for-no-problems.md)
- [A mount that was stopped unmounted its successor](bug-stopped-mount-unmounted-its-successor.md)
- [Stopping a mount dropped writes that had finished](bug-stopping-a-mount-dropped-finished-writes.md)
- [syncfs succeeded for writes that were not published](bug-syncfs-succeeded-for-unpublished-writes.md)
- [The kernel checked no permission](bug-the-kernel-checked-no-permission.md)
- [The last founder never mended its store](bug-the-last-founder-never-mended-its-store.md)
- [The torture of a copy emptied the disks of the original](bug-torture-wiped-the-original.md)
- [Two mounts of one name overlapped, or fenced each other for ever](bug-two-mounts-of-one-name-overlapped.md)
- [Two salvages at once crashed the servers for good](bug-two-salvages-mixed-their-logs.md)
- [A drain dropped the only sound copy while it could not be read](bug-unreadable-copy-was-dropped.md)
- [`up` started nothing beside an added server](bug-up-took-an-added-server-for-a-mount.md)
