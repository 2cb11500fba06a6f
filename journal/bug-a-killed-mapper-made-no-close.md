# A killed mapper made no close

**Found by** a review of what [the first fix for a killed task's stores](bug-a-killed-tasks-stores-landed-on-its-reruns-output.md) had left.

**How it showed.** A task mapped its output, closed it, stored, and was killed while its node could not reach the block servers. Its rerun wrote the file in place on another
node, and closed it. The dead task's stores then replaced those bytes. If another process on the first node had the file open `O_RDWR`, so they did after a truncation.

**Cause.** A killed task's writes are held to a condition because its last `close` is given up. This task had no descriptor left to close.
And stores were marked as left over only by the release of the file's last `O_RDWR` handle.

**Fix.** `mount/mappers.go`. A fault names its process, and a process that ends waits for the write-back of its maps. So each write-back looks at those that have faulted.

| What it sees | What it does before it answers |
|---|---|
| A killed process, and [nobody else who may have stored](bug-a-killed-mapper-took-its-neighbours-stores.md) or written | The close that the process did not make: it waits 0.25 s for the publication, and then deserts the draft. |
| A killed process with no descriptor, and such a neighbour | It waits for the publication. The stores may be the neighbour's, so they cannot be given up. |
| A process with no descriptor that exits by itself | It waits for the publication, for up to 2 s. |

Stores that were written back before the kill [are disowned](bug-a-killed-mapper-took-its-neighbours-writes.md) at the release, if all the mappers were killed. A pidfd keeps the status of one that has been reaped.
Every release now marks the stores that have come so far, so they give way to a later truncation whoever else has the file open.

We did not compare bytes or extents. Bytes miss a rerun that writes what the file had before. Extents also change under another node's filler, and in compaction.
To answer every write-back only once it is published would need no `/proc`, but costs a commit for each dirty page that an `open` or `mmap` drops, one after another.

**What is left.** The stores can still land on a rerun that writes in place:

- if the mount cannot see the task (`killed-tasks-stores-spare-its-rerun-in-place-own-pid-ns`), or others loaded all the pages that it used;
- if all had been written back before the kill, and a living process on that node has mapped the file or has it open `O_RDWR`;
- if a neighbour was [in the middle of a write](bug-a-killed-mapper-and-a-writer-waited-for-each-other.md) as the task ended, and the rerun writes before they are published;
- if the task unmapped, or exited by itself, and the servers stay away for longer than it waits;
- now and then before Linux 6.16, where a process does not wait for its write-backs.

**Test.** `TestTheStoresOfAKilledProcessGiveWayToAnyLaterChange`, `TestAKilledProcessIsToldFromOneThatExits` and `TestStoresThatOutliveTheirMapGiveWayToALaterTruncationBesideAWriter`.
The cases `killed-tasks-stores-spare-its-rerun-in-place`, `-beside-a-writer` and `-after-a-write-back`, and `killed-mapper-spares-its-neighbours-stores`.

**Cost.** A write-back reads `/proc` once for each mapper of its file, and the mount keeps up to 1,024 pidfds. In an outage, a killed process that shares its
mapped file with a neighbour can outlast `SIGKILL` for the patience. If a deserted draft is overtaken, writers on that node that have opened the file since get `EIO`, as after a killed `close`.
