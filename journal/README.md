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
- [A raw device's waste was hidden by the other copy](bug-a-devices-waste-was-hidden-by-its-partner.md)
- [A read that failed was taken for a damaged store](bug-a-failed-read-was-taken-for-damage.md)
- [With no leader, a revocation skipped the block servers](bug-a-revocation-skipped-block-servers.md)
- [A slow copy was never waited for while the other lacked the bytes](bug-a-slow-sound-copy-was-never-waited-for.md)
- [A backup that was tried beside its original destroyed the original's files](bug-a-trial-restore-destroyed-the-original.md)
- [A writer avoided a sound server for as long as another failed](bug-a-writer-avoided-a-sound-server-for-good.md)
- [A writer said `ENOSPC` beside empty servers](bug-a-writer-gave-up-beside-empty-servers.md)
- [A writer went back and forth between servers that it could not reach](bug-a-writer-went-back-to-unreachable-servers.md)
- [Calls that were given up filled a connection, and waiters shut out the calls that would end their wait](bug-abandoned-calls-filled-connections.md)
- [`meta add`, `meta drain` and `populate` reported what they had not done](bug-commands-reported-what-they-did-not-do.md)
- [A salvage lost old files that compaction had moved](bug-compaction-outran-a-down-replica.md)
- [fsck did not check the counters of epochs and tokens](bug-counters-were-not-checked.md)
- [An added server with an empty disk seemed well](bug-emptied-added-server-seemed-well.md)
- [Empty directories founded a second filesystem](bug-empty-directories-founded-a-second-filesystem.md)
- [A start on an empty directory made the real disk old](bug-empty-start-made-the-real-disk-old.md)
- [Founders could not change their addresses once the roster had changed](bug-founders-could-not-be-renumbered.md)
- [`make fuzz` failed at random](bug-fuzzing-failed-at-random.md)
- [Archives took different files for links to one](bug-inode-numbers-collided-in-archives.md)
- [The look-up before a create, rename or unlink was answered by guess](bug-look-ups-were-answered-by-guess.md)
- [A missing device became a directory in memory](bug-missing-device-became-a-directory.md)
- [Changes that waited for one partition stopped a mount's changes in all](bug-one-partition-took-every-slot.md)
- [A restart believed pages that a failed sync had never written](bug-restart-believed-unwritten-pages.md)
- [A restarted server seemed well before its log was checked](bug-restarted-server-seemed-well-before-its-log-was-checked.md)
- [After a restore, an old descriptor wrote into another node's new file](bug-restore-reused-inode-numbers.md)
- [A revocation did not reach added servers, or a block server that started alone](bug-revocation-missed-servers.md)
- [`credential revoke` said "Revoked" and revoked nothing](bug-revoke-named-nobody.md)
- [A salvage could choose a log that lacked a committed entry](bug-salvage-chose-a-log-without-a-commit.md)
- [A crash in a salvage set aside the last copy of the metadata](bug-salvage-did-not-survive-a-crash.md)
- [A salvage gave out arena, epoch and token numbers again](bug-salvage-reused-numbers.md)
- [After a salvage, adding servers took the votes of others](bug-salvage-reused-roster-versions.md)
- [With no leader, `status` said that nobody was catching up](bug-status-called-unknown-caught-up.md)
- [The kernel checked no permission](bug-the-kernel-checked-no-permission.md)
- [The last founder never mended its store](bug-the-last-founder-never-mended-its-store.md)
- [The torture of a copy emptied the disks of the original](bug-torture-wiped-the-original.md)
- [Two salvages at once crashed the servers for good](bug-two-salvages-mixed-their-logs.md)
- [`up` started nothing beside an added server](bug-up-took-an-added-server-for-a-mount.md)
