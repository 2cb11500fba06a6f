# What the fixes since `f7c9a75` cost

The main job on an idle machine of 32 cores: 32 mounts, flat out for 10 s, three runs in turn with `f7c9a75`.

| Commit | Files a second | `f7c9a75` beside it | Slowest 1%, ms |
|---|---|---|---|
| `2b9dddc`: the kernel checks permissions, and no look-up is guessed | 1,927 / 1,975 / 1,910 | 4,151 / 4,479 / 4,515 | 101 to 103, against 42 to 47 |
| `eb273d4`: all the fixes but the last few | 1,738 / 1,521 / 1,676 | 3,661 / 4,022 / 4,118 | 107 to 123, against 47 to 61 |

So nearly all of the loss had come by the first of those commits, which adds a request for each directory of a path. The other fixes were not timed one by one.
On a busy machine, a second read of a file fell from 700 MB/s or more to 170, and a loop of `write` and `fstat` became 30 times slower.
An idle mount makes about one call a second for each lately written file that it has open.

The wire's protocol number is unchanged. A filesystem of `f7c9a75` can be upgraded one node at a time: `cases/upgrade-under-load-loses-nothing`.

| Fix | Cost in speed, availability or format |
|---|---|
| [A block server stayed shut until a founder returned](bug-a-block-server-waited-for-a-founder.md) | The address travels in the TLS handshake, as `addr1:`, which older servers ignore. A revoked metadata server that calls first can open a block server that missed its revocation. |
| [A bystander's stat waited for the block servers](bug-a-bystanders-stat-waited-for-block-servers.md) | On such a mount, if storing takes over a second, a writer may see the file's times change between its `fstat` and its `close`. |
| [A call's append flags were ignored](bug-a-calls-append-flags-were-ignored.md) | A reading of `/proc` for each write. On a saturated machine a write of 100 bytes took 30 to 48 µs, where it took 24 to 27. |
| [A change that was given up took effect later](bug-a-change-that-was-given-up-took-effect-later.md) | A signal ends a waiting change up to 0.5 s later than it did, or later still for 10 s after a link has been slow. A change that is slow to arrive costs two more round trips. An unlock can wait for a partition other than its file's. A truncation or a punch of many steps that is withdrawn stops between two of them. Protocol: `CallID` has three more fields, and there is a new call, `Clock`. An older server ignores the fields, so it completes a withdrawn change where a newer one drops it. The mount still waits for that outcome. No format has changed. |
| [A close changed the times that fstat had shown](bug-a-close-changed-the-times-that-fstat-had-shown.md) | Such a `stat` takes as long as an `fsync`, and waits if the servers are away. |
| [A metadata disk's last second was lost](bug-a-disks-last-second-was-lost.md) | A commit waits for the slowest of three replicas and not the second, for 20 ms at most. After that, and while a replica is down, it waits for one more round of syncs, on other metadata servers and on block servers. An election takes one more such round. With one of three metadata servers down, changes wait unless half of the block servers that are witnesses are up, or an operator vouches. Envelopes, reports and the status have new fields at their ends, which an older server ignores. A report says whether its server attests, and the acknowledgements of one that does not are taken as before. |
| [A drain beside a dead server stopped all writes](bug-a-drain-stopped-all-writes.md) | An order to drain or remove first probes every server, which takes a second at most, or four if it is refused. |
| [A read that failed was taken for a damaged store](bug-a-failed-read-was-taken-for-damage.md) | A sector that stays unreadable now stops a metadata server, and an operator must replace the disk. It used to refill itself. |
| [A fenced write was published by a later map](bug-a-fenced-write-was-published-by-a-later-map.md) | On that mount, stores to a map of the file fail until the old descriptor is closed. |
| [A follower of a log tore its appends, and read wrong bytes](bug-a-follower-tore-appends.md) | A synced append of over 1 MB through io_uring is now published in parts, as one with `RWF_DSYNC` is. |
| [A forced unmount published part of a write](bug-a-forced-unmount-published-part-of-a-write.md) | One `poll` for each write. |
| [A held mount's open files were freed under it](bug-a-held-mount-lost-its-open-files.md) | Beside a held mount, space comes back up to 3 s later. |
| [A killed task's writes landed over its rerun's](bug-a-killed-tasks-writes-landed-over-its-reruns.md) | If a task is killed in a slow `close` of a file that other nodes are changing too, the other writers of that file on its node get `EIO`. Protocol: `PublishRequest` has one more field, which an older server ignores. |
| [A killed writer held up the locks that were taken after it](bug-a-killed-writer-held-up-later-locks.md) | None. A lock that was held when the writer was killed still waits, since nothing says whose writes it covers. |
| [A memory map undid a synced write](bug-a-map-undid-a-synced-write.md) | A synced write to a page that has just been read or mapped drops the file's pages, which are then read again. |
| [A mapped page overwrote confirmed writes](bug-a-mapped-page-overwrote-confirmed-writes.md) | A file that is both mapped and written on one node has its pages dropped every 0.4 s. A `stat` of a mapped file that has grown elsewhere waits 0.5 s. |
| [A read into a memory map was lost](bug-a-read-into-a-map-was-lost.md) | One reading of `/proc` for each open of a still file, and three for each read while a file is both mapped and open for writing on the mount. |
| [A retrying task kept a mount from rejoining](bug-a-retrying-task-kept-a-mount-from-rejoining.md) | One more assumption: the callers in a long queue wait less than about 4 ms each, on average, for a processor. |
| [A metadata server that was left out of a restore replaced what was confirmed since](bug-a-server-left-out-of-a-restore-took-over.md) | One more sync at each start, under a new key of the log database. The witnesses' message and ledger have one more field, of a few kilobytes at most, which older programs pass over. |
| [A stat missed its own mount's write](bug-a-stat-missed-its-own-mounts-write.md) | A few MiB of memory at most. |
| [A stopped mount left attributes in the kernel](bug-a-stopped-mount-left-attributes-in-the-kernel.md) | A mount that is in use takes 2.5 s to stop, where it took 1 s. |
| [A store that followed a write was lost](bug-a-store-after-a-write-was-lost.md) | Images of up to 1,024 pages (4 MiB) for each file that is open for writing and read through the kernel's pages. |
| [A synced write returned before it was published](bug-a-synced-write-returned-unpublished.md) | Where the mount cannot see the caller's buffers, a long synced write is always published in parts, one transaction each. |
| [A task ended with status 0 before its output was published](bug-a-task-ended-well-before-its-output-was-saved.md) | During an outage, such a process takes up to the mount's patience to end, as one with a single thread always did. So does one that crashes in another thread. |
| [A backup that was tried beside its original destroyed the original's files](bug-a-trial-restore-destroyed-the-original.md) | The digests travel in the TLS handshake, as `site1:`, which older servers ignore. A cluster cannot change every one of its addresses without restarting its servers on the way. |
| [A watch of the top directory got names that no file has](bug-a-watch-of-the-root-got-false-names.md) | A watch of a file's own directory may be told of an open and a close that the mount made. |
| [A writer said `ENOSPC` beside empty servers](bug-a-writer-gave-up-beside-empty-servers.md) | A true `ENOSPC` can take one try for each nearly full server. |
| [Calls that were given up filled a connection, and waiters shut out the calls that would end their wait](bug-abandoned-calls-filled-connections.md) | A context and a map entry for each call. A connection can hold more: 128 calls or 2 MiB for each method that its credential may use. The notice has method 0, which older servers ignore, so the protocol's number is unchanged. |
| [Calls deadlocked on the top directory's lock](bug-calls-deadlocked-on-the-top-directory.md) | A few more system calls for each visit. |
| [A server was called caught up when its bytes were wrong or absent](bug-caught-up-without-proof.md) | After every restart a block server is in `catching_up` until all copies of its arenas have been read, which needs every partition, so a rolling restart of full servers takes hours. It serves meanwhile. A writer whose tenure began before the restart may be asked to seal. A file that is lost keeps its servers in the list until it is deleted or `fsck --repair` records it. An arena's record has an eighth field, `Unproved`. A release that knows seven reads the record, and drops the field if it rewrites it. The leader's status has one more optional field, by which fsck knows not to wait for what is lost. |
| [Changes waited for the wrong witnesses](bug-changes-waited-for-the-wrong-witnesses.md) | Where the two choices differ, as they do with more than five block servers, about fifteen at most sync marks and not five, and a start while another metadata server is down needs a majority of both. With block servers in just two domains, that can mean some of each. A start needs no fewer witnesses than before. So a server that is restarted during either outage above still waits, until they return or an operator vouches. The log has a new optional key, which an older program ignores. The protocol is unchanged. |
| [A clean stop lost what had been stored to memory maps](bug-clean-stop-lost-mapped-stores.md) | A stop can take 5 s longer, if maps are dirty or no server answers. |
| [A salvage lost old files that compaction had moved](bug-compaction-outran-a-down-replica.md) | Scattered space does not come back until that server has returned or been replaced, or room is short. From then on a salvage from that server can still lose moved files. Whole dead pieces are discarded as before. |
| [Both copies lay in one failure domain while all was said to be well](bug-copies-shared-a-failure-domain.md) | After an upgrade, arenas that have two copies on one host are moved, and so are such replicas. With only as many hosts as copies, writes wait while a host is down. A filesystem on too few hosts keeps working, but is not called well until its servers are given domains. `arena.Status` has one more optional field. |
| [An arena with too few copies was never noticed](bug-copies-were-not-counted.md) | An `fstat` for each write and sync, and a scan of the arenas once a minute, or less often if it is long. While a copy is added, the record's `Leaving` names no server, which the last release treats as one that was abandoned. |
| [fsck did not check the counters of epochs and tokens](bug-counters-were-not-checked.md) | An empty scan or two for each join and each new arena. |
| [A report of damage could overwrite the only sound copy](bug-damage-report-chose-the-checksums.md) | A report takes up to 16 look-ups in each partition. Bytes that are not yet published are no longer mended on a report. No change of format or protocol. |
| [The shared locks of dead mounts filled a file](bug-dead-shared-locks-filled-a-file.md) | Taking a lock reads one more key for each epoch that holds one on the file. |
| [A server was called drained before its copies had been checked](bug-drained-too-soon.md) | Two more small transactions for each move. A drain does not end while one of its arenas has a piece that is sound nowhere, until that file is deleted or `fsck --repair` records its loss. `block remove --force` does not wait. |
| [Earlier stores to a map undid later calls](bug-earlier-stores-undid-later-calls.md) | One more trip through the kernel for an open that truncates. A `chmod` of a mapped file waits for its pages, and fails with `EIO` after 10 s. |
| [Empty directories founded a second filesystem](bug-empty-directories-founded-a-second-filesystem.md) | A new filesystem waits for all of its metadata servers, not a majority, unless an operator vouches. A founder that comes late then needs the others to be up, or to be vouched for too. A server writes one file in the cluster's directory, once, and warns if it cannot. The ledger has one more key, which an older server passes on like a mark. Envelopes, registrations and block servers' descriptions have one more field at their ends, which it ignores. |
| [A start on an empty directory made the real disk old](bug-empty-start-made-the-real-disk-old.md) | While any partition has no leader, a server with a new disk is not refilled for the others either. |
| [A fenced task's mapping was written back under the next epoch](bug-fenced-mapping-was-written-back.md) | A new task's mapped stores fail for as long as an old task keeps the same file open to read and write, even if that never mapped it. |
| [A fenced node destroyed its successor's frames](bug-fenced-node-destroyed-its-successors-frames.md) | A fenced node writes nothing until somebody lets it in. A rejoin takes half a second or more, and waits for any call that is stuck on a server. There are two new calls, `Held` and `Release`, and new optional fields. Under a leader of the older version a mount is held and rejoins just the same, but `status` does not show it and `release` does not reach it. |
| [Founders could not change their addresses once the roster had changed](bug-founders-could-not-be-renumbered.md) | One more key in the log's database, which an older release ignores. A server must have started once under this release before only some of the addresses are changed. |
| [`make fuzz` failed at random](bug-fuzzing-failed-at-random.md) | `make fuzz` takes longer on a small machine. |
| [A merge or a mend that was late for a drop left bytes behind](bug-late-merge-outlived-a-drop.md) | Every server's copies are listed once a minute, or for a hundredth of the time if that is less, but at least once an hour. |
| [A block server that was left out of a restore destroyed files](bug-left-out-server-deleted-restored-files.md) | A returning server gets its room back a sweep later. `block.Merge` and `api.Renew` have more fields, which an older release ignores, and tokens have sixteen digits. |
| [The look-up before a create, rename or unlink was answered by guess](bug-look-ups-were-answered-by-guess.md) | One more round trip for each create and unlink, and two for a rename, with the directory locked. See [costs.md](costs.md). |
| [A process that had lost its lock went on changing what it guarded](bug-lost-lock-barred-nobody.md) | Taking a lock makes a file in `/run`, whose name has a version. A mount in its own PID namespace refuses all changes until the old holders have closed their files. A mount of the older version leaves no notes, so the upgrade itself bars nobody. |
| [A process that had lost its lock read the next holder's half-done work](bug-lost-lock-read-the-next-holders-work.md) | One more commit for the first read of each version of a locked file, and a request to the mount for every read of one. |
| [A piece that had once been given up was excused from every proof](bug-lost-mark-excused-a-found-piece.md) | A dead server that shared an arena with a file that is known to be rotten is removed only by force, or once that file is deleted. |
| [Many stats used up the mount's threads](bug-many-stats-used-up-the-mounts-threads.md) | A look that waits for a page holds up the stats of other files in its lane, if their sizes have changed too. |
| [A drain or a rebuild left its new copy rotten](bug-new-copy-stayed-rotten.md) | The proof of a rebuild reads every copy, where it read one. |
| [One large file stopped the scrubber for good](bug-one-large-file-stopped-the-scrubber.md) | One more field in the stored cursor, the slice and its reply. Older servers skip it, and are never sent a place within a file. |
| [Changes that waited for one partition stopped a mount's changes in all](bug-one-partition-took-every-slot.md) | One mount can have more changes under way. No change of format or protocol. |
| [One wrong row let reclaiming erase live data](bug-one-wrong-row-freed-live-data.md) | Speed: a sweep that finds orphans, as after a writer's death, reads every extent of the filesystem once. The last overwrite of a piece that was overwritten in parts scans that stretch of the file. Format: `Dead` has a second field, which earlier versions skip. Protocol: a new call, `reclaim.ListUsed`, and an optional field of `reclaim.ListPieces`. During an upgrade orphans stay until every partition's leader has the new call, and what an earlier version left on the list of the dead stays until its arena is sealed. |
| [An open FIFO went stale once its name was removed](bug-open-fifo-went-stale.md) | One record in memory for each such file that the kernel holds. |
| [Readers got the kernel's old pages and sizes](bug-readers-got-the-kernels-old-pages.md) | No node keeps a file's bytes for `read`: each call goes to the mount, and to a block server unless it was read ahead. Each open, and each private map, drops the mapped pages. On a saturated machine a second reading of a 64 MiB file ran at about 170 MB/s, where it ran at 700 to 1,100. The first was no slower. There the main job, on two mounts, made about 65 files a second where it made 87, in two runs of a few seconds. A file that stays open for reading costs a call every 0.4 s unless its attributes are cached, and 500 a second at most for a mount. A seek to the end can wait 0.5 s, and fails with `EIO` if the pages cannot be dropped within 10 s. |
| [A page that was refused after a fence failed a later task](bug-refused-page-failed-a-later-task.md) | One more open and close, after a refusal. |
| [Repair believed a wrong extent, and listed no damage](bug-repair-believed-a-wrong-extent.md) | Format: `Inode` has a new field of up to 9 bytes, which earlier versions skip, and drop when they change the inode. Protocol: an optional field in the answer to `check.Mend`. Before the scrubber rewrites a row of the reverse map, it reads that partition's whole map. `damaged_paths` may name a file that is right. |
| [A replica that lacked a file went unnoticed, and then cost the file](bug-replicas-were-never-compared.md) | Speed: every replica reads its whole state ten seconds into each term, and then for about 1% of the time. An idle partition logs one entry a minute. After an election, orphans wait for a comparison. Protocol: a new call, `host.AskDigest`. To earlier versions the marker is the deletion of a key that does not exist. During an upgrade orphans stay until a majority of each partition has the new call. |
| [A restart believed pages that a failed sync had never written](bug-restart-believed-unwritten-pages.md) | A block server starts with a cold page cache. |
| [A restarted server seemed well before its log was checked](bug-restarted-server-seemed-well-before-its-log-was-checked.md) | "All is well" comes up to half a second later after a restart. |
| [After a restore, an old descriptor wrote into another node's new file](bug-restore-reused-inode-numbers.md) | Inode numbers in partition 0 no longer fit in 32 bits, as those of the other partitions never did. The checker's plan has two more fields, which an older release ignores. |
| [A revocation did not reach added servers, or a block server that started alone](bug-revocation-missed-servers.md) | A block server that starts while it can reach no metadata server serves no reads until it can. Without a leader, `revoke` takes 4 s longer. |
| [A crash in a salvage set aside the last copy of the metadata](bug-salvage-did-not-survive-a-crash.md) | A server with a damaged store does not start until it reaches those copies. Emptying its directory overrules that. |
| [After a salvage, fsck called files lost that a running block server had](bug-salvage-forgot-a-block-server.md) | One small call a second from each block server. One that was removed and left running joins again after a salvage, as it would at a restart. |
| [A salvage gave out arena, epoch and token numbers again](bug-salvage-reused-numbers.md) | After a salvage, epochs and arenas have numbers of sixteen digits, and fsck shares out the arenas less evenly. Partition 0 gains two counters, which an older release ignores. A repack that an older release leads would not end after a salvage by this one. |
| [After a salvage, adding servers took the votes of others](bug-salvage-reused-roster-versions.md) | None. The skipped IDs are entries of removed servers, which every release understands. |
| [Slow disks elected no leader](bug-slow-disks-elected-no-leader.md) | A split vote takes longer to repeat on slow disks. In the simulated cluster under load, a new leader serves after 2-8 s with syncs of 300 ms, and after 5-25 s with 700 ms. That is still slower than before votes waited for witnesses. No format or protocol changed. |
| [A squashed credential could rewrite root's files](bug-squashed-mount-rewrote-roots-files.md) | On a squashed mount, writes through an open descriptor fail with `EACCES` once the file has become writable by root alone. No change of format or protocol. |
| [syncfs succeeded for writes that were not published](bug-syncfs-succeeded-for-unpublished-writes.md) | The type in the mount table is `fuseblk.paddock`, and each mount takes a loop device. An older program does not know that type, so it does not clear such a mount that has died: `umount` it. `sync` on the machine waits for the mount: up to its patience if it holds writes that it cannot publish, and for as long as its process is frozen. So does the unmount that ends the filesystem, even a lazy one, while the process is frozen. `umount -f`, or killing the process, ends that wait. |
| [The kernel checked no permission](bug-the-kernel-checked-no-permission.md) | One more request for each directory of a path, which goes to a server if the directory has just changed; [costs.md](costs.md) has the timing. Setuid programs and devices need `-o suid,dev`. The kernel no longer passes `access` on, so it does not show that root is squashed, and it judges `fchmod` by the owner that it last heard of ([docs/posix.md](../docs/posix.md#permissions)). |
| [The last founder never mended its store](bug-the-last-founder-never-mended-its-store.md) | One more file in the data directory, which older servers ignore. |
| [Two mounts of one name overlapped, or fenced each other for ever](bug-two-mounts-of-one-name-overlapped.md) | A mount that follows a crashed one cannot start while any partition has no leader. `Join` has version 1. Mounts and servers of version 0 work with it, and keep the old behaviour. |
| [Two salvages at once crashed the servers for good](bug-two-salvages-mixed-their-logs.md) | The reply to `host.AskEndings` has two more fields, which an older release ignores and leaves out. |
| [A drain dropped the only sound copy while it could not be read](bug-unreadable-copy-was-dropped.md) | Such a drain waits until the sector reads, the file is deleted, or the server is stopped and removed by force. |
| [`up` started nothing beside an added server](bug-up-took-an-added-server-for-a-mount.md) | None. A server that an older release started is still taken for a mount. |
