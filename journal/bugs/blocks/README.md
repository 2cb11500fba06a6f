# Bugs: blocks

- [A block server stayed shut until a founder returned](bug-a-block-server-waited-for-a-founder.md)
- [A block server without room ignored SIGTERM](bug-a-block-server-without-room-ignored-sigterm.md)
- [A bystander's stat waited for the block servers](bug-a-bystanders-stat-waited-for-block-servers.md)
- [A server in a crash loop was never rebuilt](bug-a-crash-loop-was-never-rebuilt.md)
- [A link's target that was damaged in memory went unnoticed](bug-a-damaged-link-target-went-unnoticed.md)
- [A raw device's waste was hidden by the other copy](bug-a-devices-waste-was-hidden-by-its-partner.md)
- [A domain with its server's name was ignored](bug-a-domain-with-its-servers-name-was-ignored.md)
- [A drain beside a dead server stopped all writes](bug-a-drain-stopped-all-writes.md)
- [A drained metadata server was said to be catching up](bug-a-drained-server-was-catching-up.md)
- [A full device stayed full](bug-a-full-device-stayed-full.md)
- [The sabotage of a block server's sync was noticed only by chance](bug-a-sabotage-was-noticed-by-chance.md)
- [A half-done truncation kept its space](bug-a-half-done-truncation-kept-its-space.md)
- [After a hiccup, `status` had sound servers catching up](bug-a-hiccup-left-servers-catching-up.md)
- [A killed repair left a file with another's bytes unlisted](bug-a-killed-repair-left-a-file-unlisted.md)
- [A late server gave every writer ENOSPC beside a reservation](bug-a-late-server-gave-enospc-beside-a-reservation.md)
- [A leader that was cut from the block servers stopped all writers](bug-a-leader-cut-from-the-block-servers-stopped-all-writers.md)
- [A mount refused a block server at a retired founder's address](bug-a-mount-refused-a-block-server-at-a-founders-address.md)
- [A scrubber's pass beside a down server forgot a loss](bug-a-pass-beside-a-down-server-forgot-a-loss.md)
- [A repair that followed a salvage at once left forgotten arenas](bug-a-prompt-repair-left-forgotten-arenas.md)
- [A proof of tiny files crawled](bug-a-proof-of-tiny-files-crawled.md)
- [A piece that could be read was called lost](bug-a-readable-piece-was-called-lost.md)
- [A rebuild stuck to a server that could not be filled](bug-a-rebuild-stuck-to-a-server-that-could-not-be-filled.md)
- [A refill waited for a drain, and all healing for one proof](bug-a-refill-waited-for-a-drain.md)
- [A removed block server took its name back](bug-a-removed-block-server-took-its-name-back.md)
- [A restart beside a full server gave `ENOSPC`](bug-a-restart-beside-a-full-server-gave-enospc.md)
- [A surplus copy was never drained](bug-a-surplus-copy-was-never-drained.md)
- [Compaction moved kept room to where it was of no use](bug-compaction-moved-kept-room-to-one-server.md)
- [Copies that were rotten in different places failed a read](bug-copies-that-were-rotten-apart-failed-a-read.md)
- [Exact copies were accepted after empty disks](bug-exact-copies-after-empty-disks-were-accepted.md)
- [Disks that were all in doubt vouched for each other](bug-doubted-disks-vouched-for-each-other.md)
- [A slow server held up its own drain](bug-a-slow-server-held-up-its-drain.md)
- [`status` blamed servers that were up](bug-status-blamed-servers-that-were-up.md)
- [Exact copies in the place of all disks took the only copies of new files](bug-exact-copies-in-place-took-the-only-copies.md)
- [Many writers wasted the kept room of devices](bug-many-writers-wasted-the-kept-room-of-devices.md)
- [One failing slice stopped the scrubber](bug-one-failing-slice-stopped-the-scrubber.md)
- [Small synced writes used up the kept room](bug-small-synced-writes-used-up-kept-room.md)
- [For a minute after a restart, `status` counted sound arenas as short of a copy](bug-status-counted-healed-arenas-as-at-risk.md)
- [The only copy was never rebuilt from a server that kept restarting](bug-a-restarting-server-was-no-source.md)
- [A rotten record in the log's manifest went unnoticed](bug-a-rotten-manifest-went-unnoticed.md)
- [A shredded file stopped every repack](bug-a-shredded-file-stopped-every-repack.md)
- [A slow copy was never waited for while the other lacked the bytes](bug-a-slow-sound-copy-was-never-waited-for.md)
- [A metadata server that restarted waited for a lost rack](bug-a-start-waited-for-a-lost-rack.md)
- [A waiting create stopped all freeing](bug-a-waiting-create-stopped-all-freeing.md)
- [A writer said `ENOSPC` beside empty servers](bug-a-writer-gave-up-beside-empty-servers.md)
- [A writer waited longer for each disk that it could not reach](bug-a-writer-waited-longer-for-each-unreachable-disk.md)
- [A writer went back and forth between servers that it could not reach](bug-a-writer-went-back-to-unreachable-servers.md)
- [Limits that the documents admitted, and that no test showed](bug-admitted-limits-had-no-tests.md)
- [An allocation cleared another node's append in a mapped page](bug-an-allocation-cleared-another-nodes-append.md)
- [An append by AIO overwrote other nodes' appends](bug-an-append-by-aio-overwrote-others.md)
- [An arena with many ranges never healed](bug-an-arena-with-many-ranges-never-healed.md)
- [A server was called caught up when its bytes were wrong or absent](bug-caught-up-without-proof.md)
- [Changes waited for servers that had never held anything](bug-changes-waited-for-idle-servers.md)
- [Changes waited for the wrong witnesses](bug-changes-waited-for-the-wrong-witnesses.md)
- [A salvage lost old files that compaction had moved](bug-compaction-outran-a-down-replica.md)
- [Compaction wrote copies that an old leader refused](bug-compaction-wrote-copies-that-an-old-leader-refused.md)
- [Both copies lay in one failure domain while all was said to be well](bug-copies-shared-a-failure-domain.md)
- [Times and extended attributes that were damaged in memory went unnoticed](bug-damaged-times-and-attributes-went-unnoticed.md)
- [Deletes never reached a full metadata server](bug-deletes-never-reached-a-full-server.md)
- [A server was called drained before its copies had been checked](bug-drained-too-soon.md)
- [An added server with an empty disk seemed well](bug-emptied-added-server-seemed-well.md)
- [fsck named a sound file for bytes that it had given up](bug-fsck-named-a-file-for-bytes-that-it-had-given-up.md)
- [fsck took a slow disk for a dead one](bug-fsck-took-a-slow-disk-for-a-dead-one.md)
- [Deleting half of the files did not cure a full server that had missed it](bug-half-the-deletes-never-reached-a-full-server.md)
- [A merge or a mend that was late for a drop left bytes behind](bug-late-merge-outlived-a-drop.md)
- [A lone survivor left block servers shut](bug-a-lone-survivor-left-block-servers-shut.md)
- [Mending a bad sector stopped the server](bug-mend-stopped-on-a-bad-sector.md)
- [A missing device became a directory in memory](bug-missing-device-became-a-directory.md)
- [A drain or a rebuild left its new copy rotten](bug-new-copy-stayed-rotten.md)
- [Nothing went round one bad route](bug-nothing-went-round-one-bad-route.md)
- [One epoch took arenas without end](bug-one-epoch-took-arenas-without-end.md)
- [One large file stopped the scrubber for good](bug-one-large-file-stopped-the-scrubber.md)
- [One rack had most of the metadata servers' seats](bug-one-rack-had-most-of-the-seats.md)
- [No deleted file was freed while mounts kept rejoining](bug-rejoins-kept-a-census-from-ending.md)
- [A repack skipped the pieces that its first copy lacked](bug-repack-skipped-pieces.md)
- [Repair believed a wrong extent, and listed no damage](bug-repair-believed-a-wrong-extent.md)
- [Room never returned where holes cannot be punched](bug-room-never-returned-without-holes.md)
- [With no leader, `status` said that nobody was catching up](bug-status-called-unknown-caught-up.md)
- [syncfs succeeded without a loop device](bug-syncfs-succeeded-without-a-loop-device.md)
- [The count of arenas at risk stood still during a drain](bug-the-count-at-risk-stood-still-during-a-drain.md)
- [A drain dropped the only sound copy while it could not be read](bug-unreadable-copy-was-dropped.md)
- [A block server confirmed writes after a disk was mounted over it](bug-a-covered-block-server-confirmed-writes.md)
- [A dead server kept an empty disk from being refilled from a third copy](bug-a-dead-server-held-up-a-refill.md)
- [A drain made a rack vital](bug-a-drain-made-a-rack-vital.md)
- [A rebuild that did not fit kept its server full for good](bug-a-failed-rebuild-kept-its-room.md)
- [A lost file in the trash stopped backups again after a restart](bug-a-file-that-was-given-up-stopped-backups-after-a-restart.md)
- [A nearly full metadata server stayed full though files were deleted](bug-a-full-metadata-server-stayed-full.md)
- [A lost metadata server that returned on a full disk was given a share](bug-a-full-spare-server-was-given-a-share.md)
- [A hung block disk passed for well while no mount wrote to it](bug-a-hung-disk-passed-for-well.md)
- [A late discard could destroy a piece that fsck had given back](bug-a-late-discard-undid-a-repair.md)
- [The repair after an accepted loss named nothing](bug-a-repair-after-an-accepted-loss-named-nothing.md)
- [A witness went back together with the disk that it answered for](bug-a-witness-went-back-with-its-server.md)
- [A filesystem that had grown did not outlast every minority](bug-added-servers-brought-no-replicas.md)
- [An earlier pass cleared a loss that had been found](bug-an-earlier-pass-cleared-a-found-loss.md)
- [An election left full devices uncompacted until the daily scrub](bug-an-election-stopped-compaction-of-full-devices.md)
- [An estimate of room raced with compactions](bug-an-estimate-of-room-raced-with-compactions.md)
- [An old wait for credit cut the next one short](bug-an-old-wait-for-credit-cut-the-next-short.md)
- [A copy that had nowhere to go held up the rebuild of another](bug-an-unmovable-copy-held-up-another.md)
- [Block servers that restarted waited for metadata servers that were drained](bug-block-servers-waited-for-drained-servers.md)
- [On full disks a writer waited for credit that could not return](bug-full-disks-kept-a-writer-waiting-for-credit.md)
- [A block server whose reads hung passed for well](bug-hung-block-reads-passed-for-well.md)
- [Snapshots from a block disk's last second took the only copies of new files](bug-last-second-snapshots-took-new-files.md)
- [New files had every copy on disks that were only mount points](bug-new-files-went-to-bare-mount-points.md)
- [Old copies of block disks took the only copies of new files](bug-old-block-disks-took-the-only-copies.md)
- [Overwritten bytes kept their room](bug-overwritten-bytes-kept-their-room.md)
- [The scrubber took a huge directory in one slice](bug-the-scrubber-took-a-directory-whole.md)
- [An exact copy on a bare mount point took the only copies of new files](bug-an-exact-copy-on-a-bare-mount-point-was-trusted.md)
- [Healing waited for another partition, and then rested ten times as long](bug-healing-waited-for-another-partition.md)
- [Sweeps for an absent copy never came to rest](bug-sweeps-for-an-absent-copy-never-rested.md)

## Attempts that failed

- [Writers took the room of a refill](bug-writers-took-the-room-of-a-refill.md)
- [A reserved map that is synced in parts gets ENOSPC](open-a-reserved-map-that-is-synced-in-parts.md)
- [Calls that still say more than they do](open-calls-that-say-more-than-they-do.md)
- [fallocate takes more than the disks hold](open-fallocate-takes-more-than-the-disks-hold.md)

## Open

- [A disk that is mounted over a server's data hides it](open-a-disk-mounted-over-the-data.md)
