# Admitting changes in batches

**Problem.** With 1,000 writers in one directory, about 900 calls stood in the queue for the leader's mutex, while the leader used three cores of 32.
A create took that mutex six times: for four reads, to cache a name that was missing, and to be admitted. Each use is short,
but between two of them the mutex lay idle until the next goroutine had been woken.

**Choice.** Reads share the mutex. Admissions, claims and cache fills go through a combiner (`store/combiner.go`): one goroutine runs
all that have queued, under one hold. A step that comes alone runs at once on its own goroutine, so nothing waits for a batch to fill.
Nobody waits for a queued cache fill. Once 128 steps are queued, each connection may add only one admission or claim, so a flood from one mount cannot lengthen the others' wait without bound.

**Numbers.** Three metadata and three block servers and the load, all on one idle machine of 32 cores, on disk. Old and new ran in turn,
three times, for a few seconds each, on empty stores and without FUSE. Each row includes those above it. The host was busy during the first run of "before".

`paddock bench hotdir --clients 500 --writers 2 --bytes 0 --duration 5s`:

| | Creates a second | p99, ms | Leader's CPU for the whole run, s |
|---|---|---|---|
| Before | 12,356 / 15,569 / 16,404 | 169 / 150 / 145 | 25 / 28 / 28 |
| Reads share the mutex | 14,868 / 16,426 / 17,642 | 103 / 105 / 94 | 29 / 28 / 27 |
| The combiner | 35,219 / 35,111 / 37,290 | 72 / 71 / 67 | 37 / 36 / 36 |

Two writers made 1,246 / 1,454 / 1,470 files a second before, and 1,459 / 1,421 / 1,422 after.

`paddock bench render --clients 32 --writers 8 --keep 2s --warmup 2s --duration 4s`, which this mutex does not limit:

| | Files a second | p99, ms |
|---|---|---|
| Before | 4,078 / 7,418 / 7,700 | 123 / 61 / 54 |
| Both changes | 6,201 / 7,219 / 7,679 | 80 / 66 / 59 |
| A small file's extent read by its key | 7,244 / 7,753 / 7,588 | 62 / 56 / 57 |

**What did not work.** Sharing the mutex gains little by itself: every create still takes it twice exclusively, and each time stops all readers.
Reading a small file's only extent from the window, in place of a scan of Pebble, stayed within the noise. It is in the commit
"namespace: read a small file's only extent by its key", and "namespace: scan for every file's extents" removes it.

**Not built.** Executors that take a change from its first read to its admission: one change that waits for a recall, a lock or another partition would hold up
all behind it. Proposing at a fixed pace: a lone caller would wait for it.

**The miss.** The aim was three times the rate, and this is 2.3. Admission is serial and was measured earlier at about 9 µs, which bounds a partition near 110,000 a second.
Reads still stop while a batch runs. To free them the window needs a concurrent map, and a write must be in it before its entry can commit, which the mutex now sees to.
We have not shown whether that, or the load's share of the same cores, is the next limit.
