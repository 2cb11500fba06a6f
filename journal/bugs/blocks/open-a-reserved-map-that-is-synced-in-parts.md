# A reserved map that is synced in parts gets ENOSPC

**Found by** a tester.

**How it shows.** A renderer reserves and maps a frame, and the disks fill. It stores the left half of each row, calls `msync`, and stores the right half. The second `msync` gives `ENOSPC`. Case: `reserved-map-takes-each-byte-once`.

**Cause.** A map publishes whole pages. The first `msync` thus writes every byte and ends the reservation, and the second is an overwrite, which needs fresh room.

We weighed these fixes, and built none.

| Fix | Why not |
|---|---|
| Keep the reservation while the file is mapped | Its room has been written, and the disks have no more. |
| Reserve twice the size | `fallocate` cannot know of the map, so every reservation would cost double. |
| Publish only the bytes that differ, packed end to end | It needs an extent for each run, and a renderer that stores one channel at a time has a run for each pixel. |
| Let an overwrite in a reserved span borrow the slack, a piece at a time | The likeliest. But the inode must remember spans that are fully written, which is a new stored form. The mount must publish after each piece. And it must be known beforehand that the old piece will die whole and that no snapshot holds it, or the slack of all other reservations goes for good. |
