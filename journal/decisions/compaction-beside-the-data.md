# Compaction and drains beside the data, and overwritten pieces

## The problems

- Compaction read each piece into the control partition's leader and wrote it out again, 1 MiB and one arena at a time: about 10 MB/s for a whole farm.
- Only receivers were paced, so a drain with a limit of 4 MiB/s read its disk at 43, and would have begun 1,200 moves at once.
- A piece kept all its room while one byte was in use, and an arena was left alone until it wasted half of what it held.

## What was built

**`block.Pack`.** Each copy of the destination fetches the pieces from a source, appends them under the compactor's token, and returns their checksums.
The transaction compares those with the first writer's, as before. One arena is emptied at a time for each block server.
A compactor's epoch lasts for a round of 30 s and never seals, since its fence does that.

**Both ends are paced** by `--rebuild-rate`, and each source has its own queue of four moves.

**Pieces are split where they lie.** An overwrite that leaves a page and a sixteenth of a piece dead lists it. A second later a block server reads it, checks it against the writer's checksums,
and returns checksums for each run that is in use. One transaction makes those runs pieces and the rest dead, if the reverse map and the extents agree. No data is written, so it works on full disks.

**Arenas are compacted at a sixth,** and only their wasteful runs move. A run is the pieces that share pages, or chunks of a device. With the sixteenth, that makes 1.24.

## Figures

| | Before (`98c292b8`) | After |
|---|---|---|
| A repack of 2 to 2.5 GB, 12 block servers on one disk of a quiet 32-core machine | 97 MB/s; two more runs had not ended after 50 s, set-up included | 339 / 308 / 333 MB/s |
| The slowest 1% at 1,000 files a second, alone and beside repacks, ms | 35 and 41 | 38 and 55 / 32 and 62 / 34 and 131 |
| Two block servers at 5,000 files a second, deleted after 3 s: the most on disk, GiB | 2.2 / 2.3 / 2.4 | 2.3 / 2.4 / 3.0 |
| A drain of 600 MiB with a limit of 4 MiB/s: its disk is read at | 43 MiB/s (at `0d7faa3`) | 4 MiB/s |
| Simulated, at 1 MiB/s a server: a repack among 3 and 24 servers, MB/s | not run | 0.9 to 1.4, and 5.9 to 7.0 |

The host took 28, 19 and 4 s of CPU from the earlier runs, and 55, 2 and 6 from the later. **The aim of 1.1 for the slowest 1% is missed** beside a repack, which never rests. We did not time background compaction.
Space came back as fast as it was used both before and after, and nothing here changed that path. Each server took about as many pieces as in the farm's run, but no file was kept, and the runs lasted 13 s.

## Options for overwritten pieces

| | |
|---|---|
| Cut at the 64 KiB checksums, in the overwrite's own transaction | It needs no reading, but random writes of 4 KiB still reach about 1.8 times, by arithmetic. |
| Have compaction copy the live parts | It needs room just when there is none, and a note cannot vouch for a part of a checksum after a salvage. |
| Widen the mount's rewriting of slivers | Writers would wait for it, and it moves the mtime. |

None of those was built.

## What went wrong

- A proof lists an arena's pieces and then reads them. A piece that was split in between looked dead, and its parts would have gone unread while another copy was dropped.
  We found that by reading. A proof's batches are now ranges of keys, and it follows a piece that changes under it (`TestProofFollowsAPieceThatIsSplitUnderIt`).
- We thought the second between an overwrite and its split too short to matter to a salvage. `salvage-runbook-ends-after-a-degraded-compaction` truncates files just before it copies the metadata, and lost them.
  Fsck now finds the parts, in place or by their notes. A piece is split before it is moved, so that no split discards a note that an unchanged file needs.
- On a full device the first version left a destination at its first `ENOSPC`. What its other calls had written then lay in the reserve until the round ended, and 2 files fitted where 19 had been deleted. A call now waits for room in place.
- Several arenas could read from one source at once, with all their calls. At a low rate those timed out, and their retries used up the rate, for ever. A source now serves one move at a time, two loads deep.
- The first version went on to the next arena after a failure. With a backup pinning full disks each arena waited in turn, and a repack took six minutes. The simulation's new mix found it in 40 schedules.

## What it costs

- An overwrite that thins a piece writes one more row. The piece is read once for each sixteenth that dies, at worst.
- After a salvage to a moment between an overwrite and its split, fsck puts the piece together from its parts, and lists the file, since the old checksums cannot vouch for it all.
  A salvage to before a partial overwrite now loses that piece, as it does one that was wholly overwritten.
- On a device that fills with files which die at random, compaction writes up to six bytes for each that it frees, where it wrote two.
- Compaction shares `--rebuild-rate` with rebuilds.
- A piece that an earlier release left partly overwritten is split only when it is next overwritten, or compaction meets it, as in `paddock scrub --repack`.

## The metadata disk under churn

What grew in the ten-minute soak was the Raft log: 121 MiB of it after three minutes, beside a state of under 1 MiB. It is cut only at half of `--memory`, which a slow load takes long to reach.
With `--memory 32MiB` a disk stayed at 15 to 19 MiB through ten minutes and 40,000 deletes. We changed nothing, since a shorter log sends a server that was down to a snapshot sooner. We did not run an hour at the default.

## What is left

[A later entry](costs-at-a-petabyte.md) takes up some of these.

1. The slowest 1% beside background compaction, a drain, a restart or the scrubber has not been timed.
2. A run of the farm with files that are kept, on small disks.
3. In one torture, with drains and older metadata disks on a machine whose load was over 200, the cluster took 59 s to be whole. We did not find why.
4. A compactor does not hear a request to seal, so a proof of its arena can wait 30 s.
5. A day's terabyte of orphans, and an attempt by somebody else to lose data through all this. [A reading of the split](../fault-tests.md#the-fourth-reading) found one gap, which is open.
