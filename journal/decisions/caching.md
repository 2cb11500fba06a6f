# A cache that is never stale

## The problem

The [baseline](baseline.md) published about 290 files a second, a seventh of MooseFS. A file of the main job names some 13 paths, each about
8 deep, and every step was a call to a server. MooseFS avoids that with timeouts, and gives stale answers. We may not.

With the cache the same load made 2,483 to 2,601 files a second (`8bc7bf6` on go-fuse's own loop; see [speed.md](speed.md)).
[docs/caching.md](../../docs/caching.md) says how it works. This is why.

## What is granted

| Option | Why not, or why |
|---|---|
| A short grant on each directory | The first plan. At 50 files a second a mount touches most inputs less often than any safe grant lasts, so it would miss nearly always. One replaced input would also drop all its neighbours, and no path through a directory that is being written could be cached. |
| A long grant on each key, good only while one short window for each partition is open | **Chosen.** Renewal costs one call a second however much is cached, and a dead mount delays only the keys that it held. |

The cache holds raw keys of the store and runs the servers' own rules on them, so permissions are written once. Recalls hang on the store's
gate, so transactions across partitions, repairs and compaction are covered without knowing of it. We first meant to spare a mount the recall
of its own changes, and have it update its cache from the reply. That needs each rule's effects written a second time. It now recalls from
itself as from anybody, which costs one round trip when it holds the key.

## After an election

| Option | Cost |
|---|---|
| The new leader changes nothing for one window | Simplest. But a stall under 2 s then needs a window under 1 s, and every change of leader empties every cache. |
| A stored mark on each directory | Paths lead through directories that are being written, so those would be marked, and their creates would stall. |
| A stored mark on each granted key and each watch | **Chosen.** One batched write when a key is first granted. Caches outlive the election, and unmarked keys never wait. |

With 800 mounts at 20,000 files a second, killing a leader stalled no mount for longer than 0.88 s ([runs/farm.md](../runs/farm.md)).

## What the kernel may keep

A name cannot be taken back from the kernel reliably. The notice needs the lock of the directory, which the very rename that causes the recall
holds; and it misses a look-up whose reply is on its way. So only the names of directories are lent, and a change waits the loan out. Names of
files, and missing names, come to the mount at every use. That is about 10 of a file's 29 requests, and the price of replacing an input in
milliseconds (median 9 ms and longest 17 ms, with 8 mounts reading it, in one run). We thought of lending those too, and of answering our own
changes with `ESTALE` to make the kernel look again. We found no way to do it that could not show an old file after another node had seen the new.

## What is worth caching

Output must not be: its delete would have to recall it, perhaps from a paused mount, while holding the kernel's lock on a busy directory.
At first a name was cached when a server had given the same answer twice. On separate machines, where a call takes about 2 ms, caches then
filled too slowly. Directories, and the neighbours of a proven input, are now cached at first sight. We also let a leader answer reads
without asking its peers for 90 ms after it last did. The two were measured together, in one run each, with 96 mounts at 1,800 files a second:

| | Median, ms | Slowest 1%, ms | Look-ups sent by one mount |
|---|---|---|---|
| Before | 31 | 71 | 5,715 |
| After (`27f57fd`) | 20 | 38 | 4,370 |

Even so a cold cache filled one name at a time. [shelves.md](shelves.md) is what we did about that.

## Wrong guesses

- **That a directory which had been used in the last 10 s was in steady use.** `rm -r` then waited out a loan at every directory: 1,500 of them
  took 65 s. A gap of 200 ms to 1 s now ends a streak. A tree whose every level is in steady use still waits once for each level.
- **That a mount could wait out a loan before it confirmed the recall.** Every later recall in that partition queued behind it.
- **That the kernel's size and pages change together.** They do not, and readers got zeros ([bugs.md](../bugs/before-f7c9a75.md)).
- **That lending more readily would pay.** It saved 3 requests of 35, and cut `rm -r` to a third ([cpu-per-call.md](cpu-per-call.md)).
