# Bugs: fences

- [A busy mount took minutes to rejoin, and still let some old calls through](bug-a-busy-mount-took-minutes-to-rejoin.md)
- [A shorter lease fenced mounts that had joined before an upgrade](bug-a-cut-fenced-leases-from-the-last-release.md)
- [A cut-off mount sent old pages](bug-a-cut-off-mount-sent-old-pages.md)
- [A mount whose name was taken lost its open files](bug-a-displaced-mount-lost-its-open-files.md)
- [A held mount's open files were freed under it](bug-a-held-mount-lost-its-open-files.md)
- [A later mount of the same name hid a waiting rejoin from a fence](bug-a-later-mount-hid-a-rejoin-from-a-fence.md)
- [A link that had just turned slow refused a rejoin](bug-a-link-that-turned-slow-refused-a-rejoin.md)
- [A lost lock killed new tasks](bug-a-lost-lock-killed-new-tasks.md)
- [Under Yama, a rejoin blamed tasks that waited for a pipe or a child](bug-a-rejoin-blamed-tasks-that-waited-for-a-pipe.md)
- [A mount lost its open files just after it rejoined, or behind one bad route](bug-a-rejoined-mount-lost-its-open-files.md)
- [A release counted a mount twice](bug-a-release-counted-a-mount-twice.md)
- [A release passed over held mounts](bug-a-release-passed-over-held-mounts.md)
- [A release that waited for the leader undid a fence](bug-a-release-that-waited-for-the-leader-undid-a-fence.md)
- [A retrying task kept a mount from rejoining](bug-a-retrying-task-kept-a-mount-from-rejoining.md)
- [A shorter lease fenced healthy mounts](bug-a-shorter-lease-fenced-healthy-mounts.md)
- [A shorter lease left stale names](bug-a-shorter-lease-left-stale-names.md)
- [A slow link hid a fence from a rejoin](bug-a-slow-link-hid-a-fence-from-a-rejoin.md)
- [A read that waited for a block server kept a mount from rejoining](bug-a-slow-read-held-up-a-rejoin.md)
- [A stopped mount left attributes in the kernel](bug-a-stopped-mount-left-attributes-in-the-kernel.md)
- [A waiting rejoin undid a fence](bug-a-waiting-rejoin-undid-a-fence.md)
- [A release that was still waiting undid a fence](bug-a-waiting-release-undid-a-fence.md)
- [An earlier release undid a fence](bug-an-earlier-release-undid-a-fence.md)
- [An election freed a held mount's open files](bug-an-election-freed-a-held-mounts-files.md)
- [An old block server took its name back while its replacement caught up](bug-an-old-disk-displaced-its-replacement.md)
- [A fenced task's mapping was written back under the next epoch](bug-fenced-mapping-was-written-back.md)
- [A fenced node destroyed its successor's frames](bug-fenced-node-destroyed-its-successors-frames.md)
- [Many epochs broke `fence` and `status`](bug-many-epochs-broke-fence-and-status.md)
- [Many later mounts hid a waiting rejoin from a fence](bug-many-later-mounts-hid-a-rejoin-from-a-fence.md)
- [Many open files got a mount fenced](bug-many-open-files-got-a-mount-fenced.md)
- [One unreachable server fenced every mount](bug-one-unreachable-server-fenced-every-mount.md)
- [A page that was refused after a fence failed a later task](bug-refused-page-failed-a-later-task.md)
- [A release waited for a mount whose name was taken](bug-release-waited-for-a-displaced-mount.md)
- [status showed a held mount as live](bug-status-showed-a-held-mount-as-live.md)
- [A mount that was stopped unmounted its successor](bug-stopped-mount-unmounted-its-successor.md)
- [Two mounts of one name overlapped, or fenced each other for ever](bug-two-mounts-of-one-name-overlapped.md)
- [A child's close vouched for half a file](bug-a-childs-close-vouched-for-half-a-file.md)
- [A dead mount's empty file replaced a good one](bug-a-dead-mounts-empty-file-replaced-a-good-one.md)
- [A dead mount's half file replaced a good one](bug-a-dead-mounts-half-file-replaced-a-good-one.md)
- [A fenced node's failed task blocked its rerun](bug-a-fenced-nodes-failed-task-blocked-its-rerun.md)
- [A killed mount slept on a writer's page](bug-a-killed-mount-slept-on-a-writers-page.md)
- [A stalled leader went on renewing leases, and its successor fenced every mount](bug-a-stalled-leader-went-on-renewing.md)
- [A stalled log output had every mount fenced](bug-a-stalled-log-fenced-every-mount.md)
- [A touch vouched for a dead mount's file](bug-a-touch-vouched-for-a-dead-mounts-file.md)
- [Room that was set aside for dead mounts refused a write](bug-dead-mounts-credit-refused-a-write.md)
- [Each dead writer cost a scan of every extent](bug-each-dead-writer-cost-a-scan.md)
- [Each try to rejoin began its wait again](bug-each-rejoin-began-its-wait-again.md)
- [On full disks `ENOSPC` took a lease to come](bug-enospc-took-a-lease-to-come.md)
- [A second writer's empty file replaced a good one](bug-a-second-writers-empty-file-replaced-a-good-one.md)
- [A fenced writer kept a program busy](bug-a-fenced-writer-kept-a-program-busy.md)
- [Readers got bytes that were not the file's](bug-readers-got-bytes-that-were-not-the-files.md)
- [A sliver's copy ended a save early](bug-a-sliver-ended-a-save-early.md)
- [A look vouched for half a file](bug-a-look-vouched-for-half-a-file.md)
- [A killed mount's empty frame got its final name](bug-a-killed-mounts-empty-frame-got-its-final-name.md)
- [A held mount ran a program that another node was writing](a-held-mount-ran-a-half-written-program.md)
- [An automatic restart lifted the hold of a fenced node](a-restart-lifted-the-hold.md)
- [A fence did the dead node's bookkeeping first](bug-a-fence-did-the-dead-nodes-bookkeeping-first.md)
- [A mount in a new container suspected no lost lock](bug-a-new-container-suspected-no-lost-lock.md)
- [A container's volume for notes was ignored, and its second mount suspected nobody](bug-a-volume-for-notes-was-ignored.md)
- [An open that spanned a fence reported no loss](bug-an-open-across-a-fence-reported-no-loss.md)

## Attempts that failed

- [Open: after a rejoin, an idle untraced task can have one change refused](open-an-idle-task-beside-a-hung-mount.md)
- [A reader kept a closed file unclosed](open-a-reader-keeps-a-closed-file-unclosed.md)
