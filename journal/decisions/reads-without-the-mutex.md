# A leader's reads without its mutex

**Choice:** a read locks only its key's shard of the window, or nothing, and is exact as of one entry. The window keeps its versions in pages. A directory is not split.

## The problem

The farm held 10,000 files a second because one leader stopped at 9,100 commits. A trial asked what limits one leader when round trips are real and its callers are hundreds of real mounts.
It had five metadata servers of 8 cores and 800 mounts on separate machines. In its trace, 83% of the calls' waiting was for the leader's mutex or for admission, and 13% for the log and the peers.
The goroutine that admits ran for 19% of the time, waited for the mutex for 34%, and for a processor for 28%. Every read of a key took that mutex, and the machine had 2.5 of its 8 cores idle.
The trial's patches made 26,500 commits a second where the unchanged leader made 16,700. They had no review, and no test of their races.

## What each change gained

The busy leader is `CLIENTS=400 WRITERS=4 CORES=0-7 OTHERS=8-31 LIST=10 compare/busy-leader`, on a quiet machine of 32 cores with round trips of 2 ms. The builds ran in turn, and the host stole at most 1 s of a run.

| | Commits a second | Cores | µs each | Admission, ms | Conflicts a second | Inodes freed a second |
|---|---|---|---|---|---|---|
| Before | 16,214 / 16,813 / 16,362 | 5.5 | 335 | 54 | 2,600 to 3,300 | 300 to 670, of about 4,500 deleted |
| "Read keys and answer views without the leader's mutex" | 27,871 / 28,789 / 28,940 | 7.1 | 248 | 16 | 5 to 11 | 7,100 to 7,450, of about 8,000 |

That commit has the substance of seven patches. They were not timed apart again. The trial found that a view as of its last read loses by itself, that point reads without the mutex gave 17,000 to 23,000, and that listing from memory gave 14,000 to 21,000 with listings.

The next changes were measured in one process, with 400 goroutines that create, publish and remove in one directory, on four shared cores. Runs there differ by half, so these are sums of three profiles, in which the applier, unchanged, took 2.8 to 2.9 s each time.

| | The serial step, s | Point reads, s | Collector, s | Allocations a commit |
|---|---|---|---|---|
| Before | 5.64 | 4.15 | 0.58 | 37.6 |
| "Keep the window's keys and values in pages" | 3.12 | 3.06 | 0.35 | 29.4 |
| "Make a transaction's cost linear, and copy a scan's rows once" | 3.15 | 2.91 | 0.29 | 27.7 |

- **Linear cost** shows in no profile of this load. A transaction with *s* scans and *c* changes made *s* × *c* comparisons, and each key of every other transaction was compared with each claimed range. A scan now finds its changes by a search, and a key meets only the locks on its stem.
- **The turns at admission** were a second convoy. On separate machines they were 76% of all waits for a mutex, and after a stall of 16 ms the callers went on through 64 turns, one for each two wake-ups, for ten times as long. A turn is now given up if the crowd has gone, and a crowd is 1,024 steps and not 128.
- **A chain for each table.** Pebble may be 1 MiB behind, which is 24,000 writes, and a scan beyond one stem walked over all of them under the mutex. It now walks its table's. This was counted, and not timed.

## What the review changed

| The patches | Now |
|---|---|
| A value that was loaded from Pebble was cached with no entry's number, and a reader chose its entry before it locked the shard. A slow reader could so take a later value for that of its own entry, and a view could mix two moments. This was found by reading, and needs three stalls at once. | A reader chooses its entry under the shard's mutex, and looks again after a load. So every read is exact, and a view needs no record of how far it may have seen. |
| The check that replicas do not differ was added meanwhile, to the path with the mutex. | Every path makes it. |
| A view loaded a count of prepared parts and then the last finish, in an order that no test could force. | One number says both. |
| Eight directories of 262,144 names could be kept for each partition, with values that could grow: over 700 MB for each. | All of a server's take a sixteenth of `--memory`, counted in bytes. |
| Freeing asked by a flag to scan without the mutex. | Any scan does without it, if its stem has had no write that Pebble lacks. |
| Pebble's iterators were kept between reads. | Left out. The trial saw no gain, and they pin tables. |

`store/races_test.go` forces each race, and `sabotage/reads_test.go` shows that twelve safeguards each have a test that fails without them, and that the simulation notices three kinds of stale read.
The test of glances beside running writers was also built with a random yield before every statement of the read and admission paths. It passed 100 times of 100, and failed 6 times of 10 without the mark of an admission.

## How admissions queue

Three designs ran in turn on the busy leader, at "Describe a leader's reads, and what freeing them from its mutex gained". The host was busy at first, so each run has the seconds that it stole.

| | Commits a second (stolen) | µs each |
|---|---|---|
| The combiner | 23,418 (68) / 31,107 (10) / 31,088 (9) | 223 / 209 / 213 |
| A queued caller is woken once, by its commit | 28,921 (42) / 31,242 (8) / 32,213 (2) | 209 / 207 / 213 |
| A plain mutex | 28,003 (15) / 30,915 (15) / 32,422 (2) | 221 / 209 / 214 |

They cannot be told apart. The second is "Wake a queued caller once, when its entry is committed", and "Wake a queued caller after its admission again" removes it.
With reads gone and a step of 12 µs, the mutex no longer needs a combiner for speed. It stays because it bounds what one mount's flood adds to the others' wait, and because a plain mutex was not tried on machines that stall.

## What did not work, and wrong guesses

- The first measurement of the pages showed no gain. The load reused its key strings, so Go's maps compared only their addresses, and it never read a value.
- A pool of transactions' reads and changes saved 0.5 µs of the allocator's time for each commit, and nothing that showed in the total. It was dropped, since a rule that kept its transaction would have written into another's.
- A ceiling for each table would answer for new inodes without Pebble. A commit makes 2.3 loads, and by count it would remove about a tenth of them, which is under 1% of the processor. It was not built.
- Reads of a decided part need not wait for its last entry. In files traced across machines, the mount's own calls already cover most of that wait, which left about 3 ms of the 140 that the first file of a directory takes. It was not built.
- A commit logs 10 writes and 427 bytes. Counters that are written again within an entry are 13% of those bytes, and the log still carries them.
- A sabotage that takes the window out of every read stops the simulated cluster from healing before any history is judged. The sabotages therefore spare the changes.

## What stands in the way

The aim was 35,000 commits a second with listings. At "Describe a leader's reads, and what freeing them from its mutex gained", which also has work on the host, the wire and the rules, the busy leader made 31,100 to 32,400, at about 210 µs each on 6.5 to 7 of its 8 cores. So processors are the limit. The trial put the least at 49 µs a call for the wire alone, and bounded 8 cores at about 54,000.

| Of the leader's processor time | |
|---|---|
| System calls | 12.6% |
| Point reads beyond the window | 11.5% |
| The allocator | 8.0% |
| Listing, of which the scan is 2.9 | 7.6% |
| The serial step, which is 0.4 of a core | 5.7% |
| Applying | 5.4% |
| Point reads within the window | 4.8% |

These overlap a little. The reads beyond the window are a deleted file's entry, inode, extent and owner, and a new file's missing names and rows. Pebble's iterators have since been kept between them, which this run lacks.

On a schedule of 30,000 a second, a commit took 14.6 ms where all five servers shared one disk, and 6.4 ms with their data in memory. A lone commit took 3.4 ms on that disk. Each is one run. Admission was 1.2 and 0.5 ms of that, and the rest was mostly the log and the peers.

Two costs are known by reading, and were not measured. A short scan of a busy directory walks over that directory's unapplied writes with the mutex held, and those may be thousands. One listing of over 32 pages builds a mirror that nobody may use again.
