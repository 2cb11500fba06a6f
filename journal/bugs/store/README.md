# Bugs: store

- [A rebuild that just fitted filled the disks](bug-a-rebuild-that-just-fitted-filled-the-disks.md)
- [Readers that compared nothing held up writers](bug-readers-that-compared-nothing-held-up-writers.md)
- [A transaction's cost was quadratic, and a prepared part had no bound](bug-a-transactions-cost-was-quadratic.md)
- [A cluster on one loopback address was never called well](bug-a-cluster-on-one-machine-was-never-well.md)
- [A metadata disk's last second was lost](bug-a-disks-last-second-was-lost.md)
- [A read that failed was taken for a damaged store](bug-a-failed-read-was-taken-for-damage.md)
- [A view of two partitions could miss a change whose deadline had passed](bug-a-view-outlasted-a-deadline.md)
- [An empty outsider vouched for an old disk by hearsay](bug-an-empty-outsider-vouched-by-hearsay.md)
- [A late server made a majority for a leader that had gone back](bug-a-late-server-made-a-majority-for-a-leader-that-went-back.md)
- [`safe_to_stop` forgot the witnesses](bug-safe-to-stop-forgot-the-witnesses.md)
- [`safe_to_stop` counted witnesses that were beyond reach](bug-safe-to-stop-counted-witnesses-beyond-reach.md)
- [Replicas were placed with no regard to room](bug-replicas-were-placed-with-no-regard-to-room.md)
- [A late reply kept a server with a closed port in office](bug-a-late-reply-passed-for-an-open-port.md)
- [A replica that was cut from its leader stayed behind for good](bug-a-replica-cut-from-its-leader-stayed-behind.md)
- [A metadata server took six times its `--memory`](bug-a-server-took-six-times-its-memory.md)
- [Equal servers under a CPU quota passed their leads round](bug-servers-under-a-cpu-quota-passed-their-leads-round.md)
- [A busy partition kept two seconds of log](bug-a-busy-partition-kept-two-seconds-of-log.md)
- [A full leader kept its lead](bug-a-full-leader-kept-its-lead.md)
- [A mount believed servers that had gone back](bug-a-mount-believed-servers-that-had-gone-back.md)
- [A quick start on an empty directory made the real disk old](bug-a-quick-empty-start-made-the-real-disk-old.md)
- [A quota stopped a metadata server](bug-a-quota-stopped-a-metadata-server.md)
- [A quota stopped block servers](bug-a-quota-stopped-block-servers.md)
- [A removed metadata server spoke for its successor](bug-a-removed-server-spoke-for-its-successor.md)
- [A stalled new leader kept its lead](bug-a-stalled-new-leader-kept-its-lead.md)
- [A writer avoided a sound server for as long as another failed](bug-a-writer-avoided-a-sound-server-for-good.md)
- [Calls that were given up filled a connection, and waiters shut out the calls that would end their wait](bug-abandoned-calls-filled-connections.md)
- [An old disk was too full to catch up](bug-an-old-disk-was-too-full-to-catch-up.md)
- [An old server could resume a punch past its start](bug-an-old-server-could-resume-a-punch-past-its-start.md)
- [`meta add`, `meta drain` and `populate` reported what they had not done](bug-commands-reported-what-they-did-not-do.md)
- [Elections prolonged a dead mount's watch without end](bug-elections-prolong-a-dead-mounts-watch.md)
- [Empty directories founded a second filesystem](bug-empty-directories-founded-a-second-filesystem.md)
- [A start on an empty directory made the real disk old](bug-empty-start-made-the-real-disk-old.md)
- [`block remove --force` could give up a server that was up](bug-force-gave-up-a-live-server.md)
- [Founders could not change their addresses once the roster had changed](bug-founders-could-not-be-renumbered.md)
- [Servers without their disks and their notes founded a second filesystem](bug-late-disks-needed-a-note.md)
- [Changes that waited for one partition stopped a mount's changes in all](bug-one-partition-took-every-slot.md)
- [A replica that lacked a file went unnoticed, and then cost the file](bug-replicas-were-never-compared.md)
- [A restarted server seemed well before its log was checked](bug-restarted-server-seemed-well-before-its-log-was-checked.md)
- [Slow disks elected no leader](bug-slow-disks-elected-no-leader.md)
- [Small writes took the last of a quota, and the server hung](bug-small-writes-took-the-last-of-a-quota.md)
- [Status advised deleting files that had only moved](bug-status-advised-deleting-files-that-had-only-moved.md)
- [`status` took slow servers for down](bug-status-took-slow-servers-for-down.md)
- [The torture starved its own disks, and left servers that could not be killed](bug-the-torture-starved-its-own-disks.md)
- [Two stalls of a second failed the checks](bug-two-short-stalls-failed-the-checks.md)
- [Witnessing overloaded the disks that had made it necessary](bug-witnessing-overloaded-slow-disks.md)
- [A copy on full disks dropped earlier writes](bug-a-copy-on-full-disks-dropped-earlier-writes.md)
- [A failed draft kept its reservation](bug-a-failed-draft-kept-its-reservation.md)
- [A fast clock hid a restore from a running mount](bug-a-fast-clock-hid-a-restore-from-a-mount.md)
- [A full metadata disk failed only the close](bug-a-full-metadata-disk-failed-only-the-close.md)
- [A hung metadata disk filled the sound ones](bug-a-hung-metadata-disk-filled-the-others.md)
- [A metadata server whose disk hung kept its leads and its replicas](bug-a-hung-metadata-disk-passed-for-well.md)
- [A minority of seven metadata servers could take a partition's majority](bug-a-minority-of-seven-servers-could-take-a-partition.md)
- [A directory's rename waited for an unrelated partition](bug-a-rename-waited-for-an-unrelated-partition.md)
- [A metadata server ran on without its directory](bug-a-server-ran-on-without-its-directory.md)
- [Added metadata servers could not be renumbered](bug-added-servers-could-not-be-renumbered.md)
- [A server and all its witnesses go back to one moment](bug-all-witnesses-went-back.md)
- [An older filesystem kept too few replicas as servers were added](bug-an-older-filesystem-kept-too-few-replicas.md)
- [More replicas filled the disks, and could crowd a rack](bug-more-replicas-filled-disks-and-crowded-a-rack.md)
- [One refused write failed an open file for good](bug-one-refused-write-failed-an-open-file.md)
- [Healthy servers held elections under load](bug-overload-brought-elections.md)
- [Overload stalled every caller, however little it asked](bug-overload-stalled-every-caller.md)
- [A busy leader blamed its disk, and gave up its leads](bug-a-busy-leader-blamed-its-disk.md)
- [Two pauses of a follower made the next failover take 4 s](bug-pauses-passed-for-overload.md)
- [Full disks dropped bytes that calls had counted](bug-full-disks-dropped-counted-bytes.md)
- [A fixed set that booted late joined another for good](bug-a-late-set-joined-another.md)
- [A leader went on answering after replicas were seen to differ](bug-a-leader-answered-from-a-disputed-state.md)
- [A rollback was believed after one answer, and for good](bug-a-rollback-was-believed-after-one-answer.md)
- [A server's health was one bit](bug-health-was-one-bit.md)
- [`status` said that all was well while background work was stuck](bug-status-said-nothing-of-stuck-work.md)
- [Quotas lapsed in a sound set while another was down](bug-quotas-lapsed-while-another-set-was-down.md)
- [Thousands of quotas kept the servers busy for good](bug-thousands-of-quotas-kept-the-servers-busy.md)
- [After an upgrade, counting stopped for good at much-linked files](bug-counting-stopped-at-much-linked-files.md)
- [Any quota made the totals eight times dearer](bug-any-quota-made-totals-eight-times-dearer.md)
- [Reads formed a convoy on the leader's mutex](bug-reads-formed-a-convoy-on-the-leaders-mutex.md)
- [`status` waited for an older leader](bug-status-waited-for-an-older-leader.md)

## Attempts that failed

- [Old disks that are still believed](open-old-disks-that-are-still-believed.md)

## Open

- [A leader on a lossy link is slow to give way](open-a-lossy-leader-is-slow-to-give-way.md)
