# Bugs: writes

- [A synced write that followed a splice was refused](bug-a-write-after-a-splice-was-refused.md)
- [A call's append flags were ignored](bug-a-calls-append-flags-were-ignored.md)
- [A copy was published in steps](bug-a-copy-was-published-in-steps.md)
- [An untraced `sendfile` was published in steps](bug-an-untraced-sendfile-went-in-steps.md)
- [A killed `writev` left part of its record](bug-a-killed-writev-was-torn.md)
- [A dropped write stayed in the kernel's pages](bug-a-dropped-write-stayed-in-the-pages.md)
- [A failed asynchronous write truncated the file](bug-a-failed-asynchronous-write-truncated-the-file.md)
- [A failed change went on waiting at its server, and took effect later](bug-a-failed-change-went-on-waiting-at-its-server.md)
- [A synced write that had failed landed later](bug-a-failed-synced-write-landed-later.md)
- [A synced write that failed reported its first parts as written](bug-a-failed-synced-write-reported-its-first-parts.md)
- [A clock that had been fast took away the grace of unlinked files](bug-a-fast-clock-took-away-the-grace-of-unlinked-files.md)
- [A follower of a log tore its appends, and read wrong bytes](bug-a-follower-tore-appends.md)
- [A killed task's appends landed in its rerun's output](bug-a-killed-tasks-appends-landed-in-its-reruns-output.md)
- [A killed task's writes landed over its rerun's](bug-a-killed-tasks-writes-landed-over-its-reruns.md)
- [A large overwrite starved beside a writer](bug-a-large-overwrite-starved-beside-a-writer.md)
- [A long truncation was seen half done, and starved beside writers](bug-a-long-truncation-was-seen-half-done.md)
- [A repeated overwrite was never published](bug-a-repeated-overwrite-was-never-published.md)
- [A runaway node filled the queue for a leader's mutex](bug-a-runaway-filled-the-queue-for-a-mutex.md)
- [An open gave ESTALE on a mount in its own PID namespace](bug-a-second-try-met-a-twin.md)
- [A setxattr after a splice waited for itself](bug-a-setxattr-after-a-splice-waited-for-itself.md)
- [A short copy wrote beyond its count](bug-a-short-copy-wrote-beyond-its-count.md)
- [A slow holder delayed changes without bound](bug-a-slow-holder-delayed-changes-without-bound.md)
- [A stray notice of a truncation never expired](bug-a-stray-notice-never-expired.md)
- [A synced append was also published over another node's](bug-a-synced-append-replaced-another-nodes.md)
- [A synced write into another node's append cleared the rest of it](bug-a-synced-write-cleared-the-rest-of-an-append.md)
- [A synced write returned before it was published](bug-a-synced-write-returned-unpublished.md)
- [A write to the log stopped the tests' clock](bug-a-write-stopped-virtual-time.md)
- [An exit counted as having heard of a loss](bug-an-exit-counted-as-hearing-of-a-loss.md)
- [An unanswered change excused a later loss](bug-an-unanswered-change-excused-a-later-loss.md)
- [An append's flag cannot be heeded where its call is not seen](bug-an-unseen-append-flag-cannot-be-heeded.md)
- [Another user's long synced appends were torn](bug-another-users-synced-appends-were-torn.md)
- [Concurrent truncations gave ESTALE](bug-concurrent-truncations-gave-estale.md)
- [An arena with too few copies was never noticed](bug-copies-were-not-counted.md)
- [fsck did not check the counters of epochs and tokens](bug-counters-were-not-checked.md)
- [An fsync or an unlock succeeded for writes that were lost](bug-fsync-and-unlock-succeeded-for-lost-writes.md)
- [Full disks took bytes that a write through the pages had counted](bug-full-disks-took-bytes-that-a-paged-write-had-counted.md)
- [`make fuzz` failed at random](bug-fuzzing-failed-at-random.md)
- [A piece that had once been given up was excused from every proof](bug-lost-mark-excused-a-found-piece.md)
- [`make cases` skipped eight cases](bug-make-cases-skipped-eight-cases.md)
- [One wrong row let reclaiming erase live data](bug-one-wrong-row-freed-live-data.md)
- [A restart believed pages that a failed sync had never written](bug-restart-believed-unwritten-pages.md)
- [After a restore, an old descriptor wrote into another node's new file](bug-restore-reused-inode-numbers.md)
- [Scattered discards took quadratic time](bug-scattered-discards-took-quadratic-time.md)
- [Stopping a mount published part of a writev](bug-stopping-a-mount-published-part-of-a-writev.md)
- [syncfs succeeded for writes that were not published](bug-syncfs-succeeded-for-unpublished-writes.md)
- [The end of a call was guessed](bug-the-end-of-a-call-was-guessed.md)
- [Thousands of waiting calls starved the router that they waited for](bug-waiting-calls-starved-their-own-router.md)
- [A dead bystander stalled the rotation of a log](bug-a-dead-bystander-stalled-a-rename.md)
- [A file that had lost writes was renamed into place](bug-a-file-that-lost-writes-was-renamed-into-place.md)
- [A killed write left its offset behind, and a refused one dropped others](bug-a-killed-write-left-its-offset-behind.md)
- [A long synced write that the mount could not read was published in parts](bug-a-long-synced-write-was-published-in-parts.md)
- [A long write was left in part](bug-a-long-write-was-left-in-part.md)
- [A loss counted as heard too soon](bug-a-loss-counted-as-heard-too-soon.md)
- [A new policy hid that a directory had been emptied without one](bug-a-new-policy-hid-that-scratch-was-emptied.md)
- [A refused long write dropped earlier ones](bug-a-refused-long-write-dropped-earlier-ones.md)
- [A short write that found no room dropped the writes before it](bug-a-refused-short-write-dropped-earlier-ones.md)
- [A rejoin blamed idle and new tasks](bug-a-rejoin-blamed-idle-and-new-tasks.md)
- [A second part passed for a write's first](bug-a-second-part-passed-for-a-writes-first.md)
- [A write failed after its own truncation](bug-a-write-failed-after-its-own-truncation.md)
- [An index told of a dropped log](bug-an-index-told-of-a-dropped-log.md)
- [A refused start waited for every mount](bug-a-refused-start-waited-for-every-mount.md)
- [Two guesses for untraced callers showed](bug-guesses-for-untraced-callers-showed.md)
- [Holes that were exact to the byte made ordinary tools zero or miscopy data](bug-holes-finer-than-a-block-misled-tools.md)
- [A killed bystander's close gave up the writes of other processes](bug-a-killed-bystander-gave-up-others-writes.md)
- [A killed copy was published in part](bug-a-killed-copy-was-published-in-part.md)
- [A writer that reopened its file at once got an intent without a bound](bug-a-quick-reopen-got-an-intent-without-a-bound.md)
- [A million open files stopped all freeing](bug-many-open-files-stopped-all-freeing.md)
- [Disks that all went back by a few seconds were believed](bug-notes-were-five-seconds-behind.md)
- [A change that replaced nothing excused a loss](bug-a-change-that-replaced-nothing-excused-a-loss.md)
- [A copy that an outage refused did not fail its target](bug-a-copy-that-an-outage-refused-failed-nothing.md)
- [A debugger's interrupt was taken for a kill](bug-a-debuggers-interrupt-was-taken-for-a-kill.md)
- [The close of an io_uring direct descriptor published nothing](bug-a-direct-descriptors-close-published-nothing.md)
- [A doubtful write took finished ones with it](bug-a-doubtful-write-took-finished-ones-with-it.md)
- [A fence silenced a failed write that followed a sync](bug-a-fence-silenced-a-write-that-followed-a-sync.md)
- [A join of extents moved the mtime](bug-a-join-of-extents-moved-the-mtime.md)
- [A file that had been mended as the manual says was still refused](bug-a-mended-file-was-still-refused.md)
- [A move between two binds copied half a file into place](bug-a-move-between-two-binds-copied-half-a-file.md)
- [A move that the kernel forbade copied half a file into place](bug-a-move-that-the-kernel-forbade-copied-half-a-file.md)
- [A rerun in place never mended a dead writer's file](bug-a-rerun-in-place-never-mended-a-dead-writers-file.md)
- [A rest that could not be read was taken for the end of its call](bug-a-rest-that-could-not-be-read-ended-its-call.md)
- [A rewritten header excused a body whose writes had all failed](bug-a-rewritten-header-excused-a-refused-body.md)
- [One stored byte excused the lost bytes of its whole page](bug-a-stored-byte-excused-its-whole-page.md)
- [A write that an outage refused did not fail its file](bug-a-write-that-an-outage-refused-failed-nothing.md)
- [An error had an incomplete file copied into place](bug-an-error-had-an-incomplete-file-copied.md)
- [A torn draft outlived its task](bug-a-torn-draft-outlived-its-task.md)
- [A rename overtakes the report of a loss](bug-a-rename-overtook-the-report-of-a-loss.md)
- [While a mount ends, another node renames its half file over a good one](bug-an-ending-mounts-half-file-was-renamed.md)
- [An earlier `fallocate` excuses a write that a cut link refused](bug-fallocate-excused-a-refused-write.md)
- [A rerun through a map never mends a file that a dead node wrote in place](bug-a-rerun-through-a-map-mended-nothing.md)
- [A restart forgot a write that was refused after a sync](bug-a-restart-forgot-a-refused-write.md)
- [A copy that failed after a fence did not fail its target](bug-a-copy-after-a-fence-failed-nothing.md)
- [A ring's finished entry proved that a killed write was whole](bug-a-finished-entry-proved-a-torn-write.md)
- [One task reserved all the disks within a quota of 100 MB](bug-reservations-passed-a-quota.md)
- [Thousands of reservations near a limit gave `EIO`](bug-reservations-near-a-limit-gave-eio.md)
- [A move within a quota opened it, or filled it](bug-a-move-opened-or-filled-a-quota.md)
- [On Linux 6.1, a writer that read its file back passed a full quota](bug-a-writer-that-read-back-passed-a-quota.md)
- [A ring's hint published a writev in parts, and a rename overtook a doubt](bug-a-hint-published-a-writev-in-parts.md)
- [Three edges of writes through a ring](bug-three-edges-of-writes-through-a-ring.md)
- [A closed file waited with the rename of another](bug-a-closed-file-waited-with-anothers-rename.md)
- [A rename overtook the loss of a killed ring's write](bug-a-rename-overtook-a-killed-rings-loss.md)
- [A copy that another thread's execve killed left a complete file](bug-a-copy-that-an-execve-killed-was-complete.md)
- [A copy that had returned was incomplete after its own thread's execve](bug-a-finished-copy-was-incomplete-after-an-execve.md)

## Attempts that failed

- [Open: long writes whose call the mount cannot read](open-long-writes-by-unseen-callers.md)
- [A write landed inside a dying writer's call](open-a-write-lands-inside-a-dying-writers-call.md)
- [Two nodes' long writes waited for each other's room](bug-crossed-writes-waited-for-each-others-room.md)

## Open

- [Open: busy servers grant reservations beyond a quota](open-busy-servers-grant-reservations-beyond-a-quota.md)
