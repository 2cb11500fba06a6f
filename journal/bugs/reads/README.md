# Bugs: reads

- [An open failed beside a slow rename that followed a chmod](bug-an-open-failed-beside-a-slow-rename.md)
- [A warm evicted part of what it named](bug-a-warm-evicted-what-it-named.md)
- [Reads that arrived swapped passed for a seek](bug-swapped-reads-passed-for-a-seek.md)
- [A closed handle shrank the kernel's size](bug-a-closed-handle-shrank-the-kernels-size.md)
- [A follower of a log read zeros, before Linux 6.6](bug-a-follower-read-zeros-on-older-kernels.md)
- [A read of many extents starved beside writers](bug-a-fragmented-read-starved-beside-writers.md)
- [A writer on the reader's own mount starved a read of many extents](bug-a-local-writer-starved-a-read-of-many-extents.md)
- [A loss in another file failed a slow read](bug-a-loss-in-another-file-failed-a-slow-read.md)
- [A mount was listed as rejoined too soon](bug-a-mount-was-listed-as-rejoined-too-soon.md)
- [A read after a synced write stalled for a second](bug-a-read-after-a-synced-write-stalled.md)
- [A read of more extents than a reply holds starved](bug-a-read-of-more-extents-than-a-reply-starved.md)
- [A seek kept the end from before a truncation](bug-a-seek-kept-the-old-end.md)
- [A stat missed its own mount's write](bug-a-stat-missed-its-own-mounts-write.md)
- [A synced copy beside a reader went in steps](bug-a-synced-copy-beside-a-reader-went-in-steps.md)
- [An append's guessed size outlasted a truncation](bug-an-appends-guessed-size-lasted.md)
- [Many stats used up the mount's threads](bug-many-stats-used-up-the-mounts-threads.md)
- [One read mixed two states of a file](bug-one-read-mixed-two-states.md)
- [Readers got the kernel's old pages and sizes](bug-readers-got-the-kernels-old-pages.md)
- [Readers of the kernel's pages can get wrong bytes](bug-readers-of-pages-get-wrong-bytes.md)
- [sendfile and io_uring lagged behind other nodes](bug-sendfile-and-io-uring-lagged.md)
- [sendfile met the old end within a write](bug-sendfile-met-the-old-end-within-a-write.md)
- [Slow publications starved a read of many extents](bug-slow-publications-starved-a-read-of-many-extents.md)
- [`status --json` gave `null` for no problems](bug-status-gave-null-for-no-problems.md)
- [`status` said "All is well" after a scrub had found a loss](bug-status-said-all-is-well-after-a-loss.md)
- [Two execs waited for each other](bug-two-execs-waited-for-each-other.md)
- [A burst of readers lost every block server](bug-a-burst-of-readers-lost-every-block-server.md)
- [A follower read an append that was then dropped](bug-a-follower-read-an-append-that-was-dropped.md)
- [A read of pages mixed two writes](bug-a-read-of-pages-mixed-two-writes.md)
- [A reader's new size hid what an unseen call meant](bug-a-readers-size-hid-what-a-call-meant.md)
- [An earlier writer overwrote a running program](bug-an-earlier-writer-overwrote-a-running-program.md)
- [An exec waited for its own close](bug-an-exec-waited-for-its-own-close.md)
- [Another node overwrote a running program](bug-another-node-overwrote-a-running-program.md)
- [Recalls and the kernel waited for each other](bug-recalls-and-the-kernel-waited-for-each-other.md)
- [One long read had parts of two writes of its own mount](one-long-read-sees-one-state-beside-a-local-writer.md)
- [A recall asked a thread that had ended](bug-a-recall-asked-a-thread-that-had-ended.md)
- [A `sendfile` went on after its pages were dropped](bug-a-sendfile-went-on-after-its-pages-were-dropped.md)
- [Any kill dropped the pages of every open input](bug-any-kill-dropped-every-inputs-pages.md)
- [Each input's recall searched the whole machine](bug-each-inputs-recall-searched-the-machine.md)
- [Reads of a snapshot lacked the live tree's rules](bug-snapshots-lacked-the-live-trees-rules.md)
- [A long read beside a truncation had a length that the file never had](bug-a-long-read-beside-a-truncation-was-short.md)
- [A stopped mount went on storing a read that had returned](bug-a-stopped-mount-stored-into-a-returned-read.md)
- [A long read failed while another thread waited in mmap](bug-a-long-read-failed-beside-an-mmap.md)
- [A long read left a byte unfilled beside a fork](bug-a-long-read-lost-a-byte-beside-a-fork.md)
- [A starved bystander held up the recall of every input](bug-a-starved-bystander-held-up-every-input.md)

## Attempts that failed

- [Open: a starved reader of pages may get zeros](open-zeros-for-a-starved-reader.md)

## Open

- [A new input's reads ask for its attributes](open-a-new-input-asks-for-its-attributes.md)
- [A long read waits for the whole of a long write on its own node](open-a-long-read-waits-for-a-long-write.md)
