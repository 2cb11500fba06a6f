# Bugs that testing found

## A directory that another mount had moved could not be renamed

Found by the random calls of `internal/posix`, sent through two mounts. `rename` gave `ESTALE`, and kept giving it. The kernel
still knew the directory by its old name. It moves such a name only if it can take its rename lock without waiting, and the
`rename` that was asking held that lock. The mount now remembers each directory's name, and has the kernel drop the old one
first (`mount/moved.go`, which the aliases of `mount/nodes.go` have since replaced). A hundred more seeds found two more ways to the same error. That memory took a file, renamed from a
directory's old name, for the directory; this is fixed. And the kernel cannot drop a name that has an open file beneath it. We
had no cure for that at the time, and two of the first 200 seeds (50 and 190) met it when they ran beside others.
We tried giving such directories a second node id, which moved the error to other seeds.

## Reading a log while appending to it hung the file

Found by the torture's first run, with no fault at all. A `read` and an `O_APPEND` write of one file on one mount both hung until
the mount's patience ran out. The read had locked the last page, and waited for the append to return so that it could be published
whole. But a direct write ends by dropping the cached pages that it covers, so the append waited for that page. While a read is
waiting, a writer that has sent a short part and sleeps uninterruptibly now counts as finished (`heldUpByRead`). That is wrong
only for a `writev` of hundreds of buffers, or a write stalled for 2 s, whose source is being paged in at that moment.

## A reader of a growing file got zeros

Found by the torture, with no fault, about once in ten seconds. One thread read a log that other mounts were appending to, while a
second called `stat`. The kernel stored the new size, and only then dropped the file's pages, starting from the first. Meanwhile the
reader was given the zeros that pad the old last page. Dropping that page before we answer would only narrow the gap, and can leave a killed
mount unkillable. So a file that has changed lately is now read without the page cache (`mayBeGrowing`). What remains: a file
that had lain still when it was opened, then grows, and is used by two threads of one mount at that instant; and kernels before 6.6.

## Every failed read looked like the end of the file

Found by the torture. A mount was paused with a file open, was fenced, and so lost the file to another mount's unlink. On waking it
answered `read` with no bytes and no error. The client had said `ESTALE`, but we gave go-fuse an empty result beside the error, and with
splicing off it takes the status from the result. A failed `READ` now returns no result. The baseline commit has this bug.

## A deleted key read as damaged

Found by the simulation, in one schedule of 600 (seed 409). A directory that had been renamed away gave `EIO` under its old name,
on every mount and for good. The rename had been forwarded to its partition's leader while replicas moved. A delete is a put of
`nil`, which a message turns into an empty value, and the leader cached that as a value that is present. The log and the disk were
right. The leader now takes an empty value for a delete (`change.newValue`).

## Overwriting a file of many small extents failed, and then stopped its partition

Thinking through the store's limit of 8 MiB on a transaction showed that a sequential pass over a file written at random could
exceed it, so such a publication now goes in steps. Trying that on real mounts hung every change in the partition for good. The
decoder's limit on the length of an array also applies to bytes, so followers silently dropped any Raft entry over 1 MiB, and the
leader sent it for ever. No test had committed a large transaction on more than one server. One does now.

## `status` said that all was healed in the middle of a move

Found by `TestNoConfirmedPieceIsLostWhileServersComeAndGo`, in about one run in four. A server that had been emptied was being given its
share again, and counted as catching up only while bytes were flowing to it. Between two steps of a move, an operator would have been told that it
was safe to stop another server. No data was at risk. A server now counts as catching up until it has its share.

## A new leader never sent the snapshot that its first commit needed

Found by the store's fault test, once in 400 schedules. A partition had a leader and committed nothing, for ever. Snapshots were sent under the
`Term`, which begins only when the leader has applied an entry of its own. Here its majority needed a follower that was behind the log. Snapshots
no longer wait for the term. Reading that code showed a second way to stick: if the answer to the last chunk was lost, the follower refused every
later snapshot as no newer than its own, and the leader never learned that it had caught up. It now answers that it has.

## After a power cut, replicas went back to members that had been removed

Found by the test that drains every founder and then cuts the power. A follower saved its commit index only along with its next entries, so on an
idle partition it forgot that the removal had committed. It then wanted three votes of four, of which one was gone for good. A change of members is now
followed by a sync of its own.

## A cut between two leaders held prepared keys until it healed

Found by striking a cross-partition commit at every step. Two servers that could not reach each other each still had a majority through the third,
so both kept their leads, and one could not ask the other for an outcome. A server that hears fewer peers than another does now hands its leads over.

## A damaged log passed for one with a torn tail

Found by flipping bytes in each kind of file. With no later intact block to contradict it, Pebble took the damage for the end of the journal. The state
was then ahead of the log, which we put down to a snapshot. A state now records whether it came from a snapshot, and otherwise this counts as damage.

## An interrupted move left a copy behind for good

Found by the simulation (seed 1108), which deleted every file and waited in vain for empty disks. A drain was called off just as a
move took the old server off an arena's list. That cancelled the healing pass, so the transaction committed but seemed to fail, and
the old copy was never dropped. Nobody looked for strays on a server that was active and had not restarted. A leader that died at
the same point had the same effect. The transaction now outlasts the pass, and each new leader looks for strays once on every server.

## A copy that was cut off kept deleted bytes for minutes

Found by deleting a file while one of its block servers was cut off. The missed discard became a request to sweep the arena, but a sweep
only looked below the seal, and the writer still held the arena. The bytes stayed until it sealed. A sweep now also gives each copy the dead ranges of the others.

## The scrubber destroyed what fsck needed

Found by planting each kind of damage, scrubbing, and only then repairing. One of a piece's two extents was gone. The scrubber saw a reverse map that
counted too many bytes, which is safe to mend, and mended it. That count was the evidence from which fsck restores the extent, so the file was lost.
The scrubber now mends nothing in a file that has any fault that it may not mend.

## A file that was restored was reported as lost

Found by killing a repair at each step. A missing extent shows twice, and one of the two findings means that data is lost unless an earlier
repair brings it back. The report counted it when it was found. A loss now counts when its repair is made, or when it is left.

## A repair that never ended

Found by random damage (seed 485). Bytes that are gone are mapped to an arena that does not exist, at offsets that each partition draws by
itself. Two partitions drew the same one. The next round saw pieces that overlapped, gave both new offsets, and drew the same again.
That arena is now exempt, and a repair that goes in circles stops and says that problems are left.

## A block server with an old disk was not shown as catching up

Found by `TestAServerCatchesUpWhateverDiskItReturnsWith`, rarely. A server that is down and that no arena lists is marked as lacking nothing.
The healer judged "down throughout my scan" by comparing two times, and a server that came up within one tick of the clock passed. It kept the
mark while it was given arenas. Healing itself went on as it should. The healer now counts a server's comings and goings.

## Two nodes both won the same rename

Found by reading the kernel, and at first excused by the judge. A test of racing renames met it in its eighth round. The kernel looks up
the source and then the target; if the other node's rename falls between, it finds one inode twice and reports success without asking.
A renaming thread that meets an inode again now gets a second node id for it (`mount/twins.go`). The judge no longer excuses it for root.

## A reader got the zeros that pad a cached page

The kernel takes in a greater size before it drops the padded last page. Reading files that had changed lately without the page cache hid
this, and we called the rest a narrow race. Five threads on one still file that then grew met it within seconds. Pages are now dropped
before the kernel hears of the size (`mount/growth.go`).

## A recall that overtook a look-up was lost

Found in review, and shown on a real kernel. The mount answered a look-up from its cache, with a timeout, for a file that the kernel had evicted. The file's
recall came before the caller had run. The kernel, which did not yet know the inode, ignored it, and then believed the old size for 2 s: an `open` in that
instant read the new bytes, cut at the old length. A recall that the kernel ignores is now made again, once any answer on its way has arrived.

## A file that was being freed read as a shorter file

Found in review. A file of over 512 extents is freed in steps, each of which lowered its size. A mount that was paused and fenced, with the file still open,
could wake between two steps and get a clean end of file where it should get an error. The first step now marks the inode, and it gives `ESTALE` from then on.

## A leader that was suspended could extend a window

Found in review. A leader trusts its peers' last confirmation for 250 ms of polls, and measured that on the steady clock alone, which stands still
while a machine is suspended. On waking it could extend a mount's window beyond what its successor would wait out. It now asks the wall clock too.

## A block server with a blank disk gave up if there was no room

Found by the simulation (seed 102867), when a disk was emptied while a neighbour had filled its filesystem. The server could not write its
label and exited, so the cluster did not heal when room came back. It now says so once, and waits, as it already did for its journal.

## A damaged table made Pebble spin

Found by the simulation (seed 105456), in which a loop that never waits stops time. A compaction met a bad checksum and was tried again at once,
150,000 times, while the server waited for a sync so that it could close the disk. On a real machine that would burn a core for as long as the
sync took. Each repeat now waits 10 ms.

## `stat` showed an old size beside a truncation

Found by the audit, with no fault. While one mount had a `truncate` under way, `stat` there gave a size that another mount had already replaced. A trace cleared
the cache: we answered size 32, and the caller got 31 with the mtime of our answer. The kernel keeps its own size during a truncation. Such a `stat` now waits
for the truncation and asks again. In a loop that does nothing else, 116 of 8,685 were stale before and 1 of 6,771 after. We thought that the rest could not be cured, since the
kernel stops listening before it tells us of the truncation. But a toy filesystem showed that it only ever *lowers* our answer to the size that it holds. So it is
enough to see, before answering, that it holds a fresh one (`mount/sizes.go`). A sharper test, which failed within 28 rounds in five runs of five, now passes.

## The race detector crashed in the simulation

A run of every check stopped in `internal/sim` with `ThreadSanitizer: CHECK failed`. Eight goroutines that wait for `time.After(0)` in a
synctest bubble do the same with no Paddock at all: in 10 runs of 10 on eight threads, and in none on one. The runtime gives a bubble's timers
one race context, and two threads used it at once. Under the detector each such test now has a process of its own with one thread, which is also
faster, and `make test` runs the same tests again on all threads without it. See `internal/bubble`.

## A clean stop published part of a write

Found by the torture after 16 minutes (seed 7003). SIGTERM forces the unmount, which makes a long `write` return short. The mount saw that the
call had returned, and published the two parts that it had. A call whose last part was full is now dropped if the kernel has cut the connection.

## Two racing renames both won, again

Found in the same run, once the judge no longer excused it. We kept each thread's last look-up in a table indexed by the low bits of its id, where
another thread could overwrite it, and gave a source and a target the same second node id. We fixed both, and both were the wrong guess: the torture
found it again in three runs of ten. The kernel looks the target up twice if it held another node under that name, and the first answer had pushed the
source out of our memory. A stress test had missed this because Go's `os.Rename` looks at the target first. With the raw call it failed in 40 rounds of
4,377, and in none of 4,246 once we kept each thread's last two names.

## One directory's rename held up changes to other keys

Found by the independent check. A mount waited out its kernel's hold on a name before it confirmed the recall, and later recalls queued behind that
for up to 2.5 s. It now confirms at once and says how long the key lingers, and only changes to that key wait.

## A fenced handle said "no answer"

A client test failed in about one run in five. A fence ended a piece's wait for an arena, and the draft kept that wait's error, "no answer", if it
got there before the fence's own. Nothing was published either way. A draft that fails after its epoch has ended now gives the fence as the cause: 0 failures in 200 runs.

## A hostile mount could spoil its arena for the next tenant

The fuzzer published a piece that it had never written, just beyond its arena's end. The arena was handed on from that end, and the next
tenant's first publication was refused as a repeat. An arena is now retired, and not handed on, if any partition has a piece that reaches past its end.

## A read gave up on bytes that were about to come back

Found by the torture after 31 minutes (seed 7003). One block server returned on an old disk, and the other copy's server then stayed down for longer than
the grace, so its arenas were placed elsewhere. No listed copy had the bytes, and reads failed with `EIO` until it returned and gave them up. Nothing was
lost. A read that finds no copy now keeps trying, up to its patience, while any block server is down or catching up.

## A hard link was refused for a file that was there

Found by the torture (seed 7025). The kernel counts a file's names down when an unlink returns. A look-up on another thread had already given it the
lower count, so it reached zero, and `link` failed with `ENOENT` without reaching us. A thread that is about to link is now told of a spare name (`mount/links.go`).

## A moved directory could not be moved again, on a busy machine

Found by CI. The cure for a directory's stale name counted on the kernel dropping it between a rename's first try and its retry. Under load the retry got
the lock first, and failed with `ESTALE`. It is now given a second node id. With the drop delayed on purpose, so that the retry always wins, the test passes.

## A paused mount also won the rename of a directory

Found by the last independent check. The source's name was lent to the kernel, so we never saw it looked up, and did not know the target for the same
inode. A rename that finds a directory under a new name in the same parent now gets a second node id as well.

## Two mounts outlived SIGKILL

Found by the torture, in one run of about ninety (seed 7012). We have no stack from it. A notice that tells the kernel to drop a name or a page
sleeps on a lock whose holder may be waiting for the mount, and while it sleeps the dead process keeps `/dev/fuse` open. So we stopped sending such notices.

The name notices were there for moved directories, and had been patched three times (above). Calls still failed with `ESTALE` whenever a file was open beneath
the directory, and a rename elsewhere held the kernel's lock. The mistake was older: one node id for each directory. Now a directory has one for each place
where it is found (`mount/nodes.go`), so the kernel never has to move one, and never finds one under both names of a rename. The price is that `getcwd` does not
follow a move by another node. Files keep their twins, which no longer need the right to trace the caller.

## `sendfile` gave a file's old end, and a reader had only 20 ms to finish with its padding

Found by a directed test. While a size was being admitted, the kernel set aside the look-up that brought it, so an `open` beside a cached reader was followed by a
`sendfile` of the old length. The mount now reopens the file itself, which drops the pages and delivers the size (`mount/visitors.go`). Reads get the half second
that the cache already assumes. [mount.md](../decisions/mount.md#a-cached-page-that-its-file-outgrows) says why no design with cached pages can do without it.

## An overwrite whose mtime was set back stayed hidden from an open reader

Found by reading the kernel, which drops a file's pages only if its size or mtime has changed. After `cp -p` over a file of the same size and time, a reader that had it open on
another mount kept the old bytes. The mount now goes by the version, and drops them itself.

## An outage was followed by a second wait as long

Found by the audit: calls took up to 33.9 s beside two outages of 12 s. An outage lapses every mount's watch. Each mount said so for a second, to nobody, and gave up. The next leader
found the watches marked, and had to wait out a window for them. Before that was over it handed its lead back to a server that had returned, which began the window again, and a call
that was still waiting then met the second outage. A mount now says goodbye until it is heard, and the mark goes before the answer. The same run then took 13.4 s.

## The torture never heard what the scrubber found

Found while teaching it to expect bad copies. A finding's kind was written to JSON by name, and could not be read back. The torture took the error for a pass that a fault had broken off,
so only clean passes ever counted. With that mended, the next two runs failed at once: the scrubber called the copies on a server that was still catching up strays. It now asks, before and after it
looks, whether the server had caught up (`check/blocks.go`). The simulation had excused bad copies and leaks for the same reason, and no longer does.

## A read failed with ENOSPC

Found by the torture's first full disk. A read publishes the appends that its mount has made to the file, to learn where they land, and it passed on their error. The error is now only for their writers.

## A rebuild from a rotten copy destroyed the sound one

Found by reading, while adding rot to the torture. With one copy rotten and the other's server away, the rebuild copied the rot. When the server returned it had nothing that the
others lacked, and its copy was dropped. The rebuilt copies are now checked against the extents first, and mended from it (`check/rescue.go`). Until then readers wait, where they got `EIO`.

## Two leaks, each of a race with a merge

Found by the simulation, once it had slow disks and a short grace. An arena was dropped while a returning server was being merged into its copies, and the merge brought it back (seed 2017).
A merge now asks for a sweep if the record has gone. And a server confirmed a discard, went back to an older disk, and caught up from a copy that had yet to hear of it (seed 2066).
A discard now counts only if its server has not restarted by the time that all have answered.

## A metadata server would not start on a full disk, and outlived one kind of failed sync

Both were found by reading, for the torture's new faults. It now waits for room, as a block server does. The sync was that of the witness's ledger, which did not pass through the breaker.

## The torture hardly compacted, and never ran the scrubber

We read the servers' counters through a run of two minutes. Compaction had rewritten 0.8 MB, since few arenas are ever worth it, and the servers' own scrubber had checked nothing, since its
first pass is five minutes in. Only `scrub --once` had run. Now the one is set to full speed, `scrub --repack` runs in a loop, and a round fails unless the counters show both at work.

Two of the first three such runs (seeds 81306152 and 106737777) found a stray arena, each just after a lost block server returned. That fits the merge that brings a dropped arena back, above, whose
fix those runs lacked. Looking for the cause we found another: two sweeps of one arena could both clear its request, and the slower then cleared a new one. Only the leader's own sweep now does.

## One bad record could keep fsck from starting

Found by planting them. A prepared part or a decision that did not decode stopped each replica of its partition as it came to lead. One of an epoch or a block server left the control
partition with a leader that served nothing. The first two are now passed over and left for fsck. The others are read as the record that promises least (`schema/damaged.go`).

## A write that a full disk cut short was blamed on nothing

This was the judge's fault, found by two runs of the torture (seeds 12 and 13). When the second part of a `write` gets `ENOSPC`, Linux returns the length of the first, as it does
on any filesystem. The load saw only a short write, which a full disk did not excuse. It now asks `fsync` for the reason. A short write with any other reason, or none, fails as before.

## A file that another node truncated could be read as zeros

Found in review, by six threads on two mounts that created, renamed, linked and read four names: 11 of about 9,000 reads ended in zeros. A trace showed that our answer to the
kernel's read was short, as it should be. The kernel then lowers the size, but not if anything has touched the inode during the read, and its padding passes for data.
The hole was old. It opened wider when files that were just renamed began to use the page cache, and preludes began to touch inodes. The kernel is now given the size first (`mount/sizes.go`).
Doing that once still left 3 in 18,700, since the file could shrink again meanwhile. With a loop there were none in 49,000. A file that was emptied also now counts as padded when it grows again.

## Four ways in which a prelude misled

Found in review, by reading. Each then failed a test.

- An overlay that was mounted at the mount's own path was told that a file was missing, so an append lost the old bytes. A mount now answers no preludes once it lies under an overlay.
- `O_CREAT` of a file that had grown under a cached reader skipped the wait for its size, and `SEEK_END` gave the old end.
- After an unlink that the kernel refused by itself, that thread got `ESTALE` for the next directory that it looked up.
- Reading the caller's path touched the page after it, which could belong to a file in the same mount. A mount that was killed just then would never have ended. We tested the touch, not the hang.

## A create gave `ESTALE` while a symbolic link came and went

Found by the independent check (seed 11), and then in 120 of 3,335 opens by a directed test. A create that finds a link gives `ESTALE`, so that the kernel
walks the path again. The link was gone for that walk and back for the second create, and the kernel has only one retry. The retry is now shown the link that the create found (`mount/retries.go`).

## The zeros after a truncation came back in a file that had long been open

Found in review, and then in 19 of 20 reads by a directed test. The mount remembered the sizes that it had told the kernel for only the last 16,384 files, open or not.
A file that is open is now never forgotten (`mount/sizes.go`).

## A look-up went round for ever at a directory whose inode was lost

Found in review, on a filesystem that had been damaged on purpose. The client fetched the directory, found no inode in its cache, and began again. It now fetches twice at most, and then asks a server.

## A create still gave `ESTALE` while a symbolic link came and went

Showing the retry the link was not enough. A review got the error in 125 of 2,000 opens through a linked directory, which is no straight walk back to the name,
and in 11 of 2,000 with a link out of the mount, after which we cannot tell a first try from a second. The independent check (seed 12) got it 4 times with four mounts making the link.
There, we think, another thread had put a node at the name, so that the kernel looked twice and only the first look was shown the link.
To go on showing it could give a later call a link that has gone. So a create that may be the last now follows the link itself, or waits for it to go (`createPastLink`).
A link that was freed between its look-up and its reading also spent the retry. It is now read from the look-up's answer. [docs/posix.md](../../docs/posix.md) says what remains.

## A drain left a copy of an arena that had been dropped

Found by the scrubber in four of seven long tortures (seeds 9012, 9014, 9110 and 9111), each during a drain. No data was at risk. We found two ways by reading, and have a test for
each, but do not know which those runs met. An arena that was dropped after its old copy was unlisted, but before that was dismissed, was dropped only on the listed servers. And a
merge that was under way went on writing after its copy was dropped. Dropping an arena that has ever moved now asks for a sweep of every server, and a drop ends a merge.

The simulation met the second way too (seed 5066672). A merge waited on a stalled source. The healer gave it up, filled the copy from elsewhere, moved it on and dropped it, and then the source woke.
A merge whose request itself arrives after the drop, or a mend that spans one, could still leave bytes on a server that is not listed. We have seen neither.

## An emptied block server kept up to three more megabytes of journal

Found by the simulation, in 6 of about 35,000 schedules (seed 5045650 is one), each with a long compaction. The journal had run into a second chunk, and was not to be rewritten until its fourth.
It is now also rewritten when the server holds nothing and has little to remember (`rewriteDue`).
In making that change we saw that a rewrite would stop the server if a full disk had no page for the new head. It now waits for one.

## A server outlived a failed sync

Found by the torture after 24 minutes (seed 918), while a partition had no majority. The server ended only when the torture hung up. We have no stack, but a slice of a scrub holds a
snapshot while it asks other servers, and a failed disk cannot be closed until its snapshots are. A test with such a slice failed in the same way. A slice now ends when the disk fails.

## A mount that started with a wrong date gave up at once

Found by the torture (seed 9111), which set a mount's clock back eight years and restarted it. The servers' certificates were not valid yet, and the mount took that for a refusal.
A render node that has just started may well not know the date, so the mount now keeps trying for as long as `--wait`.

Later the torture set a clock forward just as its mount started, which then took its own credential to have expired, and ended. A mount now leaves that to the servers.

## A repack never ended

Found by the simulation (seed 6902209), whose schedule then ran out of time before its last reads. Two repacks were still moving pieces after 100 s, one of them left over from a call that had been
retried. Each followed an open arena for as long as it grew, and so, we infer, followed a compactor's own output. A repack now stops where the arena ended when it came to it. The seed met
this once in 96 repeats before, and never in 800 after. In a directed test, the old code followed a growing arena for as long as it grew.

## A clean unmount left a watch behind

Found by the simulation (seed 7307980). A watch that has lapsed says goodbye once its loans have ended. An unmount in between cancelled that, so the next leader waited a whole window for it.
We first took this for the known wait after a change of leader, and loosened the test. The [review](../reviews.md) of that change found the real cause, and the test is back as it was. Closing now says those goodbyes too.

## A rename of nothing gave `EISDIR`

Found by the independent check on separate machines. The source's look-up was answered as a prelude, and the target, which the kernel held as the same file, turned out to be a directory. The `ESTALE`
that should have restarted the call was swallowed, as it is for any name that the kernel holds. A source is now presumed only if the kernel holds nothing at the target, so a rename onto a known file asks a server twice, as it used to.

## A new copy lacked its last pieces

Found by the torture after 24 minutes (seed 9012, at `5ca011c`). The scrubber found 67 pieces of one arena missing on block1, in a round with no rot, and mended them from another copy.
The logs show that block2 came back on an older disk while that arena was being written, and that block3 was then cut off for long enough to count as lost. It returned four seconds before the finding.

A directed test of that order of events gave the same finding. block1 was filled from block2's old disk, and the missing pieces were then only on block3. Yet `paddock status` showed nothing
as catching up, and a `remove` would have forgotten block3. When it returned, the scrubber came between its offers to the two listed copies.

An arena now records the servers that a rebuild [had to do without](../../docs/data.md#a-rebuild-is-proved), and is at risk until they have returned or its pieces are proved sound. The scrubber waits for the offers.
We did not simply refuse a source that has restarted: after a power cut from which one server never returns, nothing would then be rebuilt.

## The healer slept while two servers were behind

Found by the simulation, in 1 of 60,000 schedules (seed 20104967). Two block servers were lost and came back half a second later, and were never caught up. We infer that a pass stored that they were behind,
and was cut short before it read that back, so that its successor saw nothing to do. A later reload brought the news, and woke nobody. It now does. The seed failed in 225 of 500 repeats before, and in none of 500 after.
That reload could still be 30 s away, as a directed test showed, which also confirmed the cause. A change to a server's record, and the reload after it, now outlast the pass.

## A rebuild copied rot, and reads failed

Found by the simulation (seed 518619728948016), in 27 of 150 repeats at `a5cdb35` and 25 of 150 at the commit before. A piece was rotten on block3, and block1, which had the sound copy, was killed
and then removed. The new copy on block2 was merged from block3, rot and all. Reads failed with "damaged data" on both until block1 returned, and both were then mended.
No wrong bytes were returned. We first blamed reads for not waiting for a server that is no longer listed. They do wait, unless it has been forgotten. The fault was that `remove`, without `--force`,
forgot a server that had the only sound copy, and so told the operator that its disk could go. It now waits until the rebuilt copies are [proved](../../docs/data.md#a-rebuild-is-proved). The seed then failed in none of 150 repeats.

## The kernel's second try could still end in `ESTALE`

The independent check met it once more (seed 11 at `654eb9e`), in an `open` that took 125 ms. That fits a link to itself, which its load makes: the mount followed it 40 times, and then said `ESTALE` for `ELOOP`.
This time we listed every source of the error, and asked of each what happens if it is the second. Each of these failed a directed test, in `mount/retries_test.go` or `client`:

- A loop of links. It now gives `ELOOP`.
- A file whose size was being held back. The create now waits for the size, except in the root.
- A file that a create had found, and that was closed to opens before it was opened. The create now starts again.
- The same for a file that a look-up had found. A second try's look-up now holds the file open.
- A `link` whose source was replaced twice. It now gives `ENOENT`, as ext4 does.

By our reading a twin can cost only the first try, since `ESTALE` ends the trail that it comes from. [docs/posix.md](../../docs/posix.md#names-and-attributes) has what remains.

## A file that was held open across a fence gave `ESTALE` afterwards

Found by the independent check (seed 13 at `7a1f37e`). A mount was cut off for 15 s with a file open, in a tree where the others remove and replace every name many times a second. The first `ESTALE` came just after it had
joined again, and the same error came from each later use of a held file. The record does not say which inode that was, so we infer that the file had been freed. That is what a fence is meant to allow, and the bytes are gone, so an error is the only true answer.
The documents did not say so, and now do. A test shows that this file is lost, and that one with a name, or one that is unlinked after the mount is back, is not.

## A change of leader started a dead mount's lease again

Found by the independent check, which saw a fence take 18.8 s. On virtual time it took up to 20.3 s. A leader now [stores long silences](../decisions/fencing.md#expiry-counts-ticks), and the next counts on from there.

## A reader met the end of a log in the middle of a write

Found by the torture (seed 232922204), in a mount whose clock had been set 20 hours ahead. That made a busy log look old, so it was read through the page cache. We had thought
that choice a matter of speed, and it had been hiding a bug. The kernel puts its own append at the end that it knows, and so may take the file to end within another node's write.
We then held the size back at that guess. A directed test met it every time, with no clock and no fault. Three things changed:

- A size is held back only at a place where a read really was padded, which is always an end that the file has had (`mount/growth.go`).
- Before a page with a guessed end is read, the kernel is given the true one (`mount/ends.go`). A store notice of no bytes looked like a cheap way, but raises nothing.
- A file's age goes by the servers' clocks, and a file that this mount is writing is read directly.

With four readers and four appenders on two mounts, an end within a line came in the first round of every run before. The first change left it in about one round of ten, and the second in 3 of about 200.
We could not remove the rest, since the kernel sets aside every size while an append of its own is under way. Outside such an append there were none in 180 rounds.
[docs/posix.md](../../docs/posix.md) states it. A local filesystem shows such ends too, which is why the judge's own test has to lock one.

## `stat` showed an old size beside a truncation, on a busy machine

Found by its own test, in 6 of 30 runs while the machine had four times as many runnable threads as cores. We had answered the truncation, but its caller had yet to get a CPU and finish,
so the kernel set aside all eight of our offers, which came with no pause. After a truncation the offers now go on for up to 10 s, unless a write shows that it is over. Then none of 30 runs failed.

## The only sound copy of a piece was dropped

Found in 1 of 3,000 schedules of a mix, not committed, with far more faults of block servers. A piece was rotten on one server, and its arena was rebuilt from that one while the other was lost.
The other returned, offered its copy, and dropped it. But the writer had not yet published the piece, so there were no checksums to rescue it by, and the data was lost.
Unpublished bytes are now compared, and a copy that differs is kept until they are published or their tenure is over. That schedule failed in 15 of 60 repeats before, and in none of 60 after.

Reading then showed a second way, which a directed test confirmed. A server was given back an arena of which it still had a rotten stray, and a merge does not replace what it finds in place.
The sound copy was then dropped unchecked, since its server had never been away. The listed copies are now checked before every drop, so a drain reads each of them once more.

## A close did not wait for writes to a copy that had been dropped

Found in 1 of 1,400 schedules of the same mix. A block server woke from a pause, and confirmed that a token was closed 20 ms before six writes under it had finished. We infer that a drop came between them:
it forgot the count of writes under way, as a directed test showed. The count is now kept. That schedule failed in 6 of 80 repeats before, and in none of 150 after.

## Handing the lead back made a dead reader's wait start again

Found by the simulation (seed 40001393), where an impatient mount failed after every fault had ended. A new leader had all but waited out a dead mount's watch when it gave the lead back,
for balance, to the server that had returned. That began the window again. We had known of this, and called it only slow. A hand-over for balance now waits, for up to 10 s,
while any watch may be dead (`Grantor.IsWaiting`). The seed failed in 25 of 60 repeats before, and in none of 60 after.

## Two snapshots spoiled each other for ever

The torture (seed 30007, at `95b3012`) found a metadata server that was still catching up two minutes after another had flapped while it was drained and put back. We deleted that run's logs by mistake.
The same two faults, 224 times on real processes and in 1,500 simulated schedules, found nothing. With snapshots slowed to one key a chunk, 5 of 200 schedules ended in the same way.
A learner had been removed and added again while its snapshot was on its way, so Raft asked for a second. Each new stream discarded the last one's arrival, whose failure made Raft ask for another.

A replica is now sent one stream at a time. Then 1,000 of 1,000 of those schedules passed, and a directed test that failed ten times in ten passes. Without the logs we cannot be sure that this is what the torture met.
A simulated snapshot was nearly always one chunk, which is how this stayed hidden. `-sim.mix replicas` now cuts them small.

## A late visitor read a size as it was being changed

Found by the race detector, in the tests on real mounts. The fix for readers of appended logs had `lowerSize` change attributes that a visitor, asleep until then, might still compare. It now changes a copy.

## Healing waited over a minute for an idle writer

Found by the simulation (`-sim.mix rebuilds`, seed 60000298), in 11 of 40 repeats. Two copies differed in bytes that were never published, so neither could be dropped until their writer sealed, and it had stopped writing.
Nothing was at risk, but that takes up to 75 s, and the simulation allows 60. Sealing every tenure that has lain idle for 30 s (`ae621cf`) cured the seed, in 100 repeats of 100. It also had the compactor copy
an arena within a minute of a short restart, which `TestShortRestartCopiesNothing` forbids, so we took it out again. The healer now asks that one writer to seal, in the replies to its renewals.
The request names a token, so a writer that goes on working gives up only the tenures that were asked for, and not a new one at each pass of the healer.
Review found a wait that never ended: an idle writer whose last request for an arena had failed halfway knew no such token, and sealed nothing. It now seals through the token all the same, and discards any tenure below it that arrives late.

## The scrubber blamed a copy that was about to be offered its pieces

Found by the same mix (seed 60001059). The scrubber looks twice at a piece that is sound nowhere. A returning server gave it to one copy in between, and the second look forgot to wait for
the other's turn. The piece was mended either way. The seed failed in 23 of 100 repeats before, and in none of 150 after. A directed test now lets the server return after each of the scrubber's questions in turn. The old code fails at four of the ten.
Review found that the fix went too far. With no sound copy in sight it called both healthy servers silent, so the rest of that slice went unread, and rot there unnoticed, for as long as the missed server stayed away. That is mended, with a test.

## The torture froze its own network for a minute

`TestALeaderIsCaughtInTheMiddleOfACommit` failed once, at `aa5e11b`, seed 42680147. Every call on both mounts waited 60.5 s with no fault in force, and then succeeded. Nobody lost a lease.
We suspected a deadlock after the change of leader, and then the machine's disk. The seed passed six times in six. But one of five longer runs beside them failed in another way: fsck heard from no block server, and took 63 s.
In the servers' stacks, every connection that ran through the torture's relays was new, and so was every term. So the torture's own process had stood still.

An idle torture with a busy collector then froze twice in 24 minutes of running, for 60 s each time. A debugger showed the Go runtime waiting to stop the world, one processor short, with its monitor thread asleep.
A thread that enters a blocking call checks for a stop, and then marks itself as in the call. A stop that begins between the two overlooks it, and only the monitor can take its processor.
The monitor sleeps until the next timer, or for 60 s if there is none. The torture's drives block in reads of `/dev/fuse`, and it has no near timer while it waits for a tool.

To try a cure, we widened the race with a sleep in a copy of the runtime. The old code then froze within seconds. So did our first cure, a goroutine that slept for 20 ms at a time: the world can stop while it is awake.
The torture now keeps a ladder of timers ahead of it. In three runs of two minutes, the longest stall of the main job was then 164 ms. No limit, fault or seed changed.
Servers and mounts are open to the same race, but only until the next of their several timers.

## Three that reviews had left

[Reviews](../reviews.md) had found these by reading, and we had left them as harmless. Each now has a test that failed before its fix.

| Symptom | Cause | Fix |
|---|---|---|
| With one partition down and a drain of 100 arenas under way, a lost copy was not rebuilt in two minutes. | Each move waited a minute for that partition before it gave up dropping the old copy, and the rebuild queued behind them. | After one such wait, the pass's other checks fail at once. The old copies stay until they can be checked. |
| While a lost server had the only sound copy of one piece, 1,128 sound pieces were read again in a minute. | Every pass began the arena's proof afresh. | A proof begins with the piece on which it last failed. |
| A server that lost its lead and won it back could hand it over at once, while it was waiting out a dead reader. | The time at which it began to put off the hand-over outlived the term. | The end of a term clears it. |

## One damaged record stopped all healing

Found by reading. The healer's scan gave up at an arena's record that did not decode, before any work was done. So no copy of any arena was rebuilt
until an operator had run fsck, and `status` counted no arena as at risk. The scan now goes on, and takes such a record to list every server.

## A damaged journal brought back a copy that had been dropped

Found by the audit (`--faults upkeep`, seed 26010). A block server was drained and put back, and later its journal rotted. Replay stopped at the damage, as it must, and we had thought the result no worse than an older disk.
But an older disk has its old bytes. This one listed the copies that it had dropped, in chunks that had since been reused, so catching up found nothing missing and `status` said that all was well.
1,940 pieces had one sound copy. When another server died, reads of them failed. The checksums kept wrong bytes from every reader, and a pass of the scrubber would have mended them.

| Cure | |
|---|---|
| Detect the damage, and forget everything | It would destroy the only copy of much, where there is one. And a zeroed end looks just like a torn one. |
| Detect it, and have the leader verify every piece | It needs a mark of how far the journal went, in every sync that frees a chunk, and a flag that outlives restarts. |
| **Never reuse a dropped copy's chunks while the journal tells of it** | Chosen. Nothing has to be detected, and the format stays. Chunks that are freed by deletes need no such care, since nobody asks for dead bytes. |

A drop now causes a rewrite of the journal, which replaces both heads. The cost falls on servers that give up copies: up to a tenth of the time goes to rewriting, and the room comes back that much later.
We have not measured that with a large index. The audit's short reproduction had 54 bad extents before, and none after.

That left a gap. A rewrite needs room, and on a disk that a neighbour has filled the only room is the withheld chunks. They were given up early, and the old harm was possible until the rewrite.

| Cure | |
|---|---|
| Never give them up | Draining a full disk, which is when an operator wants the room, would free none of it. |
| Keep room for a rewrite allocated at all times | Every server pays, and the journal's own growth can use it up just when it is needed. |
| List the dropped arenas in the head, and forget them after damage | The list must be kept right when such an arena comes back, and a slip there loses confirmed data. |
| **Write a milestone beside the label, and refuse a journal that ends short of it** | Chosen. It takes no room and changes nothing on a sound disk. It costs a refill, but only after three faults at once. |

Random work beside a neighbour, with rot in the journal, left wrong bytes held before the cure, and none in ten seeds after.
Our first directed test passed without the cure: it cut the power, which undid the holes that had been punched.

## One unreadable sector kept a whole arena from being copied

Found by reading. A fetch failed whole on `EIO`, and the merge with it. So a disk with one bad sector could not be drained, though another copy was sound. With the other copy lost, all that followed the sector in its arena stayed at one copy.
Rot had been tested in every way, but only as wrong bytes and never as an error. A fetch now names the pages that it cannot read. The merge takes them from another source, and fails only at its end, if nobody had them.

## A metadata server on an older disk never caught up

The torture met it once, with seed 1, at `d855355` with `rot-journal` and the duels added.
Four seconds into a new cluster's life, `meta3` came back on an older disk. Four seconds later the other three were left 128 MiB of room for 2 s. Two minutes after the last fault, `meta3` was still catching up.

Only 4 passes of `scrub --once` had ended, where 15 s of the same run usually has 17, so a partition had probably stood still. A script of ours deleted the logs, and 127 more runs and a review found nothing.

We then gave the metadata servers an older disk every few seconds, and read the logs of runs that *passed*. Once in 237 times, a server said that its store was damaged: a table that it had just taken in was not there.
That was the torture's drive. Pebble takes in a snapshot by a hard link, and removes the first name while another goroutine opens the second. The FUSE library reaches a file by the name that was last looked up, and so gave `ENOENT`.
The server rightly gave up its replicas a second time. If one of them had just been promoted, that was [the first bug below](#two-changes-of-members-that-one-lost-server-could-make-final), and its partition stopped for good.

With a few milliseconds of sleep in the drive's `open` and `unlink`:

| Code | Faults | False damage | Runs that stuck |
|---|---|---|---|
| `1b9e8bb` | Seed 1 | 13 times | 3 of 15: one in the very same words, and two with a mount that could not start |
| `17a3c5d`, which has the fix below | Seed 1 | 24 times | 0 of 11 |
| `d855355` | 47 older disks | Yes | 4 of 5. Each partition that stopped had just promoted that server's replica. |
| `39f0d9b`, which has it too | 124 older disks | 89 times | 0 of 10 |
| `cf6ad65`, with the drive mended | 72 older disks | None | 0 of 5 |

Most of the runs with older disks also had random sleeps in `store/host`. Without the first logs this is no proof, but it is the same seed, server and ending. The full disks are not needed for it.
The torture now fails a run for damage that no fault did. It also does on purpose what its drive did by accident: `empty-disk` may strike a server again while it is refilled. With the old order of changes, that alone failed 5 runs of 5.

## Two changes of members that one lost server could make final

Found by reading `store/host` for the failure above, and asking which states leave a partition without a majority while most servers are up. Each stopped a partition until a salvage, and lost nothing.

- **A server had two votes, one of them dead.** After a lost disk, the new replica was promoted before the old was removed. For about 0.1 s there were four voters, of which three were needed, and two were on that server.
  If it stopped then, so did the partition, and for good if it lost its disk again. A test that wipes one server twice failed at 2 of 19 intervals. The old replica is now removed first, which never needs more servers than before.
- **A replica was destroyed while others still counted it.** Members change when they hear that the change is committed. A drained server heard that from the leader's claim and deleted its replica at once. If the leader was cut off from the
  other two just then, and was lost, they needed three votes of four for ever. The leaver now stays for 15 s of such claims, which no leader keeps up without a majority.
  That was not enough under load, as a review showed: the leaver can also have later entries, and then refuses its vote. So a refusal now names the last committed change of members, and an asker that has that very entry commits it.

100,000 schedules had met neither. The first needs a server to give up its replicas twice, and only later did we find what probably made it do so in the failure above.

## A node crashed while it listed its goroutines

`TestANodeThatEndsUnaskedFailsTheRunAndLeavesEvidence` failed once, at `39f0d9b`. The torture ends a failed run by sending `SIGQUIT` to each node, and one of them died of `unsafe.Slice: len out of range` in Go's
signal handler, with no list. The signal had met a thread inside the race detector, which runs on another stack, and the runtime tried to print the stretch between the two.

Our first try at reproducing it passed 100 times, because a signal goes to the first thread, which was asleep. Sent to a running thread, it crashed 17 of 100 programs that had the race detector, and none of 100 that had not.
We could have taught the tests to overlook this one crash, but the evidence would still have been lost. So a build with the race detector now makes the list itself, and none of 100 crashed.
The released program is unchanged: the runtime's own list also comes from a process in which no goroutine can run.

## A salvage could choose an old copy over a whole one

Found by a review, and at first left to the runbook, which told the operator to choose the survivor that ran last. A drained server keeps its copy for 15 s, or for good if it is down. Salvaged, that copy replaced a member's,
and confirmed changes were lost although a running server had them. With five replicas, the slower of two survivors would do the same. No operator can see which is ahead, and it differs between partitions.

| Cure | |
|---|---|
| Refuse a copy that is no longer a member's | It may be the only one left, and it does not tell two members apart. |
| Have the command salvage each partition wherever its latest copy is | One command, but it would destroy copies on the word of servers that the operator never named. |
| **Ask the running servers where their copies end, and leave a partition to a later one** | Chosen. Stopping that server overrules it. |

Copies are compared as in an election, by their last entries. Without a majority that is a best guess: the later log can lack an entry that an earlier term left on the other, and that a lost leader then committed.

## A full server outlived a failed sync

Found by the torture, in 2 runs of 2 with seed 15 and eight kinds of fault. The witness's ledger was synced even if its write had found no room. The two errors were joined, and the server waited out the `ENOSPC` and overlooked the `EIO`.
Nothing was lost, since that draft is never put in place. It is no longer synced, and the seed passes.
