# Giving space back

The farm deletes 40,000 files a second, and its test machines have 8 GiB of disk. So space must come back
in seconds, at little cost, and a mistake destroys somebody's frame. Every choice below prefers a leak to a wrong free.

## Finding the work: overhear it

The unlinked and the dead are rows that live for a second or two. The plain way to drain them is to poll each table
from its head. But every row leaves a Pebble tombstone that lasts until it reaches the bottom level, so a poll steps over all
the recent deletes to find a few rows. We did not build that and measure it; the arithmetic was enough.

| Option | Why not |
|---|---|
| Poll from the head | Its cost follows the tombstones, not the work. It also keeps a timer running in every idle partition. |
| Key the rows by time, and keep a cursor | Transactions do not commit in the order of their clocks, so a cursor passes rows. An open must also find the row by inode. |
| **Overhear keys at the store's gate** | Chosen. A leader scans once when its term begins, and every five minutes in case it missed something. |

What is overheard is only a hint. The stored row is the truth, and is read before anything is done.

## Freeing an inode

Opens are not logged, so the order is everything: read the row, close the inode to new opens, take a census, and free it if its row is
still the one that was read. No step compares two clocks. A first sketch freed whatever was stamped before the census began, which
is wrong, because a slow transaction can commit an old stamp afterwards.

Rounds begin every half second and overlap, since each mostly waits. After a mount has died they all end at once, with ten seconds' deletes,
so they are freed in turn, each spread over half the time that it took to gather.

## A copy that is down

Keeping each dead row until every copy has confirmed would pile up 40,000 rows a second, times that server's share. Instead the rows go, and the
arena gets one counter that asks for a sweep. A sweep needs no list: it discards what lies below the seal and has no owner. The same counter
is how a seal, a fence, a new copy and an emptied arena ask for attention, so there is one path to get right. It is a counter so that a
sweep that is under way cannot clear a later request.

A sweep reads only the reverse map, since its cost must follow the writer's arenas and not the inodes. So it trusts that map: a piece whose
reverse row a bug had lost would be freed if its arena were swept before the scrubber came by. A row that does not decode stops the sweep, and the
scrubber frees leaks only after it has checked every extent against the map.

## Discarding against compacting

A discard costs no copying, but frees only whole pages. Writers start each piece on a page, so that is nearly everything, and discards come first.

`compare/upkeep churn` deletes as fast as it makes, and compares the disks with the bytes that have a name, times their two copies. The aim is under 1.5 times, plus the open arenas.
An open arena takes no room beyond what was written to it, so we leave that allowance out. An estimate of 2.4, from files that lived for 6 s, proved to have two causes.

- **A deleted file was held for about 6 s.** It waited for the round before its own, a second's grace, two renewals for the census, and then its turn in a spread of 3 s. Now rounds overlap,
  and a mount that hears of a census reports again 50 ms later. That leaves about 3 s, which we keep: opens are not logged, so somebody has to ask.
- **A busy block server left partly dead cells for 30 s.** That costs little if the oldest files go first, since whole cells then die. If files die at random it is 30 s of deletes.
  Now it waits only 2 s while the dead bytes are more than an eighth of those held.

Disk over named bytes, for files that live 15 s. The first two rows had 4 mounts and 400 files a second, on a machine that was busy with other work.

| | Oldest first | At random | Compaction rewrote |
|---|---|---|---|
| Before, at d38c436 | 1.76 to 1.85 | 2.86 to 3.02 | 0 MB |
| Both changes, at a quarter (as in c00f2a8) | 1.34 to 1.60 | 1.57 to 1.60 | 0 MB |
| At an eighth, at 8c43359: 16 mounts, 1,500 a second, a quiet machine | 1.50, 1.45 | **1.78, 2.03**, and then the run was cut off | 0 MB in the first; not read in the second |

The main job's rate did not move: 2,692, 2,792 and 3,087 files a second before (8ba2262), 2,638, 3,030 and 3,090 at a quarter (03d6982), and 2,593, 3,000 and 3,134 at an eighth.

The excess is some seconds of deletes, however much is stored, so the ratio falls as files live longer: at 30 s it was about 1.35 even before, by arithmetic from the rate. **For files that die at random within seconds, at 1,500 a second, the aim is missed.**
Little was held beyond the named bytes there (1.11 to 1.15), so it is punching that fell behind, at a hole for each file and three rests for each punch. We guessed that the two syncs for each cell were the cost, and
tried one for 32 cells (c7dfdd0). On the busy machine that gave 1.36 to 1.52 against 1.40 to 1.56, with lives of 10 to 12 s, which is no gain that we can show, so we took it out.
Not tried: punching only the pages that have newly died, or resting less, which would hold up writers.

Discards fail where pieces are much smaller than a page. 8,000 files of 500 bytes took 66 MiB on the three disks. Compaction packed them into 11 MiB,
of which 3 MiB is what empty disks take, and rewrote 5 MB to do it (`compare/upkeep compact`). So compaction is kept for that, and for emptying arenas that are down to a remnant,
and it leaves alone an arena that is still shrinking by itself.

Not done: a piece that is partly overwritten stays whole, and compaction moves it whole.

## Where a move runs

The audit saw `scrub --repack` move 150 small files a second between machines that were 3 ms apart. On one machine nobody had noticed. The compactor runs beside partition 0's leader,
and ran each move's transaction there. A transaction works anywhere, but away from its partition's leader every read is a round trip, and a piece takes five.

We tried two cures on virtual time, with 3,200 files of 9 KB in 16 partitions, messages that take 1 to 2 ms, and syncs of 1 ms. Virtual time counts waits and no work, so these are bounds.

| | A repack took |
|---|---|
| As it was (`f949708`) | 30.8 s |
| All partitions at once (a sketch, not committed) | 3.3 s |
| **The transaction is sent to its partition's leader** (`f6f0445`) | 0.76 s |

The first cure makes as many calls as before, and gains nothing for an arena whose files are all in one directory. The second makes one call for up to 256 pieces, and costs one more message to keep.
A call can be repeated after it has taken effect, so a piece that has moved already now counts as gone, where it was an error.
Compaction that nobody asked for still rests twice as long as it works, so it takes the same share of the time and does more in it. We have not measured what that costs the main job.
On separate machines the audit's 6,400 files then took 4.0 s, where they had taken 42 (`ad0f61f`). Large files gain little, since a batch is still 1 MiB at most: 2.8 GB of mixed sizes took 285 s.

## When a few files live on

In [the run with failures at full size](../runs/farm.md#when-servers-fail) the block servers filled up. We blamed the failures, and could not make one cause it. The other thing that was new in that run was that one file
in twenty was never deleted. A cell has about 35 files, so five cells in six then keep one, and all their room must come back by punching: 130 cells a second on each server.
A cell cost two syncs and its punches, and then a rest of three times all that. So a disk that took 2 ms to sync could not keep up, however idle it was.

`BenchmarkSurvivors` in `internal/block` gives one server that load for 25 s: 4,400 pieces a second, of which 19 in 20 die after 3 s. About 1.45 is the least that the 2 s of patience allows.

| In turn, on a quiet machine | Disk over bytes held | Slowest 1% of writes, ms | With 2 ms added to each sync | Slowest 1%, ms |
|---|---|---|---|---|
| A cell at a time (`d855355`) | 2.55 / 2.59 / 2.29 | 5.6 / 6.2 / 6.2 | 4.53 / 4.52 / 4.54 | 10.0 / 10.4 / 10.2 |
| 64 cells for a sync (`b4d8329`) | 1.50 / 1.58 / 1.54 | 6.1 / 6.5 / 5.6 | 1.55 / 1.54 / 1.59 | 11.9 / 15.1 / 12.4 |

So the batch that we took out above was right, and our test of it had too low a rate and too quick a sync to show it. It needed two more things.

- **Pass over a cell that is being written.** Trimming waited for it, and then rested three times as long as it had waited. A test's busy writer kept every other cell waiting for good.
- **Rest less when room is short.** A punch takes about 0.7 ms here, so three rests allow 360 a second, which is just what this load needs. With no rest, the slowest 1% took 35 ms against 11, in one run each on a busy machine.
  So the rest falls to one only when the dead bytes pass an eighth of the free room.

The cost is in the last column: the work that used to be put off is now done, beside the writes. The main job did not move ([healing.md](healing.md#a-server-that-is-slow-but-answers) has the same runs).
We have not repeated the run at full size, nor `compare/upkeep churn`.
