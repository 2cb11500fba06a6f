# Bugs: maps

- [A starved look took a stranger for a reader of a map](bug-a-starved-look-took-a-stranger-for-a-reader.md)
- [A stranger that only computed failed the sync of a map](bug-a-computing-stranger-failed-a-sync.md)
- [A starved look for AIO failed the sync of a map](bug-a-starved-look-for-aio-failed-a-sync.md)
- [A bystander kept a killed task's stores](bug-a-bystander-kept-a-killed-tasks-stores.md)
- [A chmod cleared another node's append](bug-a-chmod-cleared-another-nodes-append.md)
- [A failed msync's store was published later](bug-a-failed-msyncs-store-was-published-later.md)
- [A failed write let the kernel clear another node's append](bug-a-failed-write-left-its-reach.md)
- [A fenced write was published by a later map](bug-a-fenced-write-was-published-by-a-later-map.md)
- [A killed task's stores landed on its rerun's output](bug-a-killed-tasks-stores-landed-on-its-reruns-output.md)
- [A late reply took back a size](bug-a-late-reply-took-back-a-size.md)
- [A map beside a synced write deadlocked the mount](bug-a-map-beside-a-synced-write-deadlocked.md)
- [A map in shared memory deadlocked the mount](bug-a-map-in-shared-memory-deadlocked.md)
- [A memory map undid a hole](bug-a-map-undid-a-hole.md)
- [A memory map undid a plain write, before Linux 6.6](bug-a-map-undid-a-plain-write-on-older-kernels.md)
- [A memory map undid a synced write](bug-a-map-undid-a-synced-write.md)
- [A memory map undid another node's stores](bug-a-map-undid-another-nodes-stores.md)
- [A mapped page overwrote confirmed writes](bug-a-mapped-page-overwrote-confirmed-writes.md)
- [A map's filler hid another node's truncation, and then undid it](bug-a-maps-filler-undid-a-truncation.md)
- [A map's last store gave way to an earlier write](bug-a-maps-last-store-gave-way-to-an-earlier-write.md)
- [A new mount fenced one that was still publishing, before Linux 6.18](bug-a-new-mount-fenced-one-that-was-publishing.md)
- [A read into a memory map was lost](bug-a-read-into-a-map-was-lost.md)
- [A rerun saw stores that had given way, and lost its own](bug-a-rerun-saw-stores-that-had-given-way.md)
- [A second locker read old pages](bug-a-second-locker-read-old-pages.md)
- [A thread's second synced write cleared another node's append](bug-a-second-synced-write-cleared-an-append.md)
- [A signal failed the sync of a large map](bug-a-signal-failed-the-sync-of-a-large-map.md)
- [A store that followed a write was lost](bug-a-store-after-a-write-was-lost.md)
- [A read or an msync missed a store that was made beside another thread's fault](bug-a-store-beside-a-fault-was-missed.md)
- [A store into a page of a synced write was lost](bug-a-store-into-a-synced-page-was-lost.md)
- [A store outlasted its own process's truncation](bug-a-store-outlasted-its-own-truncation.md)
- [A store over another node's append was lost after a write](bug-a-store-over-an-append-was-lost-after-a-write.md)
- [A synced write further on cleared another node's append](bug-a-synced-write-cleared-another-nodes-append.md)
- [A truncation that lengthened a file cleared another node's append](bug-a-truncation-cleared-another-nodes-append.md)
- [A write from its file's own map waited for itself](bug-a-write-from-its-own-map-waited-for-itself.md)
- [An append from its own map went in parts](bug-an-append-from-its-own-map-went-in-parts.md)
- [An outage dropped a map's stores, though no call was made in it](bug-an-outage-dropped-a-maps-stores.md)
- [Calls beside a memory map failed in a short outage](bug-calls-beside-a-map-failed-in-a-short-outage.md)
- [Calls deadlocked on the top directory's lock](bug-calls-deadlocked-on-the-top-directory.md)
- [A clean stop lost what had been stored to memory maps](bug-clean-stop-lost-mapped-stores.md)
- [A report of damage could overwrite the only sound copy](bug-damage-report-chose-the-checksums.md)
- [Each unlock of a mapped file waited on full disks](bug-each-unlock-waited-on-full-disks.md)
- [Earlier stores to a map undid later calls](bug-earlier-stores-undid-later-calls.md)
- [Pages outlasted a direct write, before Linux 6.6](bug-older-kernels-kept-pages-past-a-direct-write.md)
- [A program's zeros were taken for the kernel's](bug-stored-zeros-were-taken-for-the-kernels.md)
- [The last founder never mended its store](bug-the-last-founder-never-mended-its-store.md)
- [The torture passed without injecting a fault](bug-the-torture-passed-without-a-fault.md)
- [`umount` returned before the last stores were published](bug-umount-returned-before-stores-were-published.md)
- [Writes at a file's end beside a map cleared another writer's record](bug-writes-at-the-end-beside-a-map-cleared-a-record.md)
- [Zeros over a node's own append were lost](bug-zeros-over-a-nodes-own-append-were-lost.md)
- [A dead mapper's stores failed unrelated calls](bug-a-dead-mappers-stores-failed-unrelated-calls.md)
- [A death that lost nothing failed a map's other users](bug-a-death-that-lost-nothing-failed-a-map.md)
- [A forked worker slept through another node's post](bug-a-forked-worker-slept-through-a-post.md)
- [A freed file kept its shared delegations](bug-a-freed-file-kept-its-delegations.md)
- [A futex in a map was never woken](bug-a-futex-in-a-map-was-never-woken.md)
- [A map lags behind a read](bug-a-map-lagged-behind-a-read.md)
- [A read from another mount missed its map](bug-a-read-from-another-mount-missed-its-map.md)
- [A recall lost an asynchronous read into a map](bug-a-recall-lost-an-asynchronous-read-into-a-map.md)
- [A shared map went back in time](bug-a-shared-map-went-back-in-time.md)
- [A short copy was seen in part](bug-a-short-copy-was-seen-in-part.md)
- [A program that mapped a file early was never woken](bug-an-early-mapper-was-never-woken.md)
- [Under an older kernel, `msync` told of no loss](bug-an-older-kernels-msync-told-of-no-loss.md)
- [Crossed direct reads waited for each other](bug-crossed-direct-reads-waited-for-each-other.md)
- [One unlock excused a map for good](bug-one-unlock-excused-a-map-for-good.md)
- [Stored zeros are lost beside an `O_DSYNC` descriptor](bug-stored-zeros-were-lost-beside-a-synced-descriptor.md)
- [syncfs passed over stores to a map](bug-syncfs-passed-over-stores.md)
- [Waits for the size of a growing file whose pages are in use](bug-waits-for-a-growing-files-size.md)
- [An `msync` without room dropped earlier writes](bug-an-msync-without-room-dropped-earlier-writes.md)
- [`umount -f` left old pages for good](an-abort-left-old-pages.md)
- [Once its mount point had gone, a mount lost synced stores](an-unmounted-place-left-visitors-no-way.md)
- [A 32-bit program's direct read into a map was lost](bug-a-32-bit-read-into-a-map-was-lost.md)
- [A cut-off node showed old bytes among many maps](bug-a-cut-off-node-showed-old-maps-among-many.md)
- [A held mount that was cut off showed old maps](bug-a-held-mount-that-was-cut-off-showed-old-maps.md)
- [A load waited for an `mmap` that waited for it](bug-a-load-waited-for-an-mmap-that-waited-for-it.md)
- [What `process_vm_writev` put into a shared map was lost](bug-a-message-into-a-map-was-lost.md)
- [A paused mount was killed for one dirty page](bug-a-paused-mount-was-killed-for-a-dirty-page.md)
- [A task whose first thread had ended showed no maps](bug-a-task-without-a-first-thread-showed-no-maps.md)
- [Delegations did not notice a suspension](bug-delegations-did-not-notice-a-suspension.md)
- [Guards took a thread for each locked page](bug-guards-took-a-thread-for-each-page.md)
- [Write-backs that waited for room kept old pages](bug-write-backs-that-waited-for-room-kept-old-pages.md)
- [Idle threads slowed a map's write-back](bug-idle-threads-slowed-a-write-back.md)
- [A load that had been answered hid its pages from the guard](bug-an-answered-load-hid-pages-from-the-guard.md)
- [An on-access scanner stalled recalls](bug-a-virus-scanner-stalled-recalls.md)
- [`syncfs` missed write-backs that had been answered early](bug-syncfs-missed-write-backs-that-were-answered-early.md)

## Attempts that failed

- [One idle connection stops SQLite after a death](open-an-idle-connection-stops-sqlite-after-a-death.md)
- [A direct read from a disk into a map is lost now and then](open-a-direct-read-into-a-map-is-lost-now-and-then.md)
- [A killed mapper makes no close](open-a-killed-mapper-makes-no-close.md)
- [Open: without a loop device, syncfs passes over stores to a map](open-syncfs-without-a-loop-device.md)
- [Open: a read into a map is lost if its caller is not seen](open-reads-into-maps-by-unseen-callers.md)
- [Waiters for a dead node's mutex sleep for ever](open-waiters-for-a-dead-nodes-mutex-sleep-for-ever.md)
- [A scanner with one thread, and a waker that is squashed](open-scanners-and-squashed-wakers.md)
- [Open: a paused mount with hundreds of long writes is killed](open-a-paused-mount-with-many-writers-is-killed.md)

## Open

- [Searches of `/proc` are slow on a crowded node](open-searches-of-proc-are-slow-on-a-crowded-node.md)
- [Open: a killed mount does not end beside a read into its own map](open-a-killed-mount-does-not-end-beside-a-read-into-a-map.md)
- [Many crossed direct reads into maps stall, and fail](open-many-crossed-reads-into-maps-stall.md)
