# A killed mapper makes no close

**Found by** a review of what [the first fix for a killed task's stores](bug-a-killed-tasks-stores-landed-on-its-reruns-output.md) had left.

**How it shows.** A task maps its output, closes it, stores, and is killed while its node cannot reach the block servers. Its rerun writes the file in place on another
node, and closes it. The dead task's stores then replace those bytes (`cases/maps/killed-tasks-stores-spare-its-rerun-in-place`, `-after-a-write-back` and `-in-place-own-pid-ns`).

**Cause.** A killed task's writes are held to a condition because its last `close` is given up. This task has no descriptor left to close, and no write-back says whose stores it has.

**Tried**, from `bda2177` to `0dfb146`. A fault names its process, so the mount noted a file's mappers, and looked in `/proc` for their ends at each write-back and release.
If all had been killed, it gave their stores up once another node changed the file. Otherwise it held the write-back, and so the killed process, until they were published.
That cured the cases on an ordinary mount. But it harmed healthy programs in five ways, of which the last four were found by an independent test:

| What it broke | Why | Case |
|---|---|---|
| A neighbour's stores were dropped | It had found the page loaded, and so took no fault. | `killed-mapper-spares-its-neighbours-stores` |
| A neighbour's `write` was dropped, with no server at fault | All of a mount's writers share the draft. | `killed-mapper-spares-its-neighbours-writes` |
| The task and a writer hung for the patience, with no server at fault | The write-back waited for the open call, and that for the write-back. | `killed-mapper-holds-up-no-writer` |
| A rerun on the same node lost stores that `msync` had confirmed | It stored what the dead task had. Its page showed that already, so they passed for filler. | `rerun-keeps-the-stores-of-a-killed-mapper` |
| A worker that had exited lost its stores when its parent was killed, with no server at fault | It had been forgotten as a mapper while they were unpublished. | `killed-mapper-spares-its-workers-stores` |

The first three were mended, and the cure for the second caused the fourth. To guess whose bytes may be dropped was worse than the bug, which needs an outage, so it was all undone. Those five cases hold without it.

We did not compare bytes or extents. Bytes miss a rerun that writes what the file had before. Extents also change under another node's filler, and in compaction.
To answer every write-back only once it is published would need no `/proc`, but costs a commit for each dirty page that an `open` or `mmap` drops, and meets the same hang.
