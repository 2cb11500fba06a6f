# How arenas lie on the disk

**Choice:** one sparse file or device, cut into 1 MiB chunks that are used again as soon as they are free, with a small journal
of which bytes are where, and one `fdatasync` shared by all writers. Arenas are 256 MiB.

## The problem

The main job makes tens of thousands of small synced writes a second and deletes them as fast. Our first measurements of the disk
said that `fdatasync` takes 0.09 ms after an overwrite, 0.24 ms after an append, and 2.3 ms when 64 files sync at once. Giving
space back is the other half: on ext4, punching a hole takes the lock that every write to the file needs.

## The rivals

Commit `a19e31b` has them all, in `internal/block/rivals_test.go`. The load remains as `BenchmarkChurn` and `BenchmarkFrames`:

    go test ./internal/block -run '^$' -bench . -benchtime 1x

Three servers shared one ext4 disk on a quiet 32-core machine, with no network. *Churn* offers 20,000 pieces a second over 384 arenas
(mean 30 KB, 1.5% of them 1 MiB) for 9 s, discards each 3 s later, and times the small ones of the last 5 s from when they were due.
*Frames* writes 2.25 GiB in 1 MiB pieces from 48 writers. All three runs are shown.

| Layout | Median wait, ms | Slowest 1%, ms | CPU a piece, µs | Frames, MiB/s |
|---|---|---|---|---|
| **Chunks, used again** | 26, 1.8, 1.8 | 598, 6.0, 7.5 | 275, 99, 93 | 1,097, 1,370, 2,078 |
| One file of fixed slots, holes punched | 13, 16, 16 | 48, 65, 76 | 147, 147, 143 | 1,878, 1,434, 2,080 |
| Four such files | 6.4, 10, 11 | 17, 22, 26 | 117, 115, 120 | 1,777, 1,885, 2,025 |
| A file for each arena, each synced | over 9,000 | over 12,000 | 358, 341, 335 | 1,777, 1,573, 2,026 |
| A file for each arena, behind a shared log | 2.7, 2.8, 2.1 | 19, 12, 10 | 104, 95, 95 | 1,884, 2,178, 2,027 |
| Chunks, written with `O_DIRECT` | over 1,300 | over 1,800 | 154, 155, 141 | 1,717, 1,440, 1,740 |

The first run of chunks was bad. In that run as a whole, the machine's first, its virtual CPUs waited 26 s for the host's, against
2.5 and 1.3 s in the others. We suspect memory that had never been touched, but did not prove it. The frames figures vary more
between runs than between layouts, and decide nothing. The rivals kept no index, which flatters them.

The shared log came close. Chunks won because they write each byte once, where the log writes small pieces twice; because they work
unchanged on a block device; and because the number of files does not grow with the number of arenas.

## What follows from it

- **Holes are punched late.** A free chunk stays allocated and cached for 10 s, and is the first to be taken, so steady churn is all
  overwrites. An idle or nearly full server punches at once.
- **Large writes go to the disk by themselves,** eight at a time, so that frames cannot pile up in the sync that small files wait for.
  They use a second descriptor: Linux reports a failed write-back once to each, and `fdatasync` must be the one to hear of it.
- **Arena size hardly matters to the disk,** since only what is written takes room. At 256 MiB, 1.5 PB is six million records, and
  one copy is rebuilt in a few seconds.
- **The index is exact.** We first meant to keep only each copy's length. But pieces arrive out of order and die in any order, so a
  length cannot tell a hole from data, and a returning server would have served zeros.

## Wrong guesses

- That direct writes would be the cheapest, having no page cache to fill. They cost half as much CPU again, and could not keep up.
- That a file for each arena would do, because ext4 commits many files' syncs together. Its median wait was as long as the run.
