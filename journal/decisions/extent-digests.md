# Orphans without a scan of every extent

## The problem

Freeing an orphan needs two witnesses: the reverse map, and the extents. The extents are sorted by file, so each death of a writer had them all read.
That cost 0.8 CPU-s among 0.7 million files and 4.5 among 7 million, and would take over ten minutes at the farm, where a node dies every few.

## What was built

Each partition keeps a counter for each arena: the sum of its extents' lengths there, each times a 64-bit hash of its piece's place. The code that writes an extent adds to it blindly.
A sweep reads that counter and the arena's reverse map from one snapshot, and the map's `Live` counts must yield the same sum. A row that is lost, short or misplaced shows as a difference.

The scan is left for one job, which is to recount a partition's digests. It takes one snapshot and adds the differences, so writers go on. It runs after an upgrade, after a repair, and once for each new difference.

Among 36,000 and 360,000 files of a studio's sizes, a death read no extent, and was swept in 1.9 s at both. The metadata servers used 0.3 and 0.8 CPU-s meanwhile, of which 0.2 and 0.3 is idling.
Among 0.36 and 3.6 million tiny files they used 0.9 and 2.3 CPU-s, with one call for each partition at both. **So the aim of 1.5 times is not shown in CPU.**
Eight deaths at once cost no more than one, 0.7 and 2.3, so what grew is probably other work, such as the comparison of replicas. We did not profile it.
That is one run each on a busy machine. We did not run 2 and 20 million files. [A later entry](costs-at-a-petabyte.md) does, and finds another cause.

## Options

| | |
|---|---|
| Trust the reverse map alone | One lost row would free a file's bytes. |
| Have block servers record each piece's file | It costs the metadata nothing, but each write and each block server's index 8 bytes, and the trash moves pieces between inodes. |
| Count pieces, not bytes | Only the reverse map knows when a piece's last extent goes, so the count would not be a second witness. |
| One digest for a partition | To check it reads the whole reverse map. |
| Have fsck's cures keep the digests | A cure cannot know whether a damaged row was counted. A cure now only has them recounted. |
| Take a missing digest for zero | An older format has none, so an arena whose only row was lost would pass. A counter says whether a partition has been recounted. |

None of those was built.

## What it costs

- A publication adds one blind addition for each piece, and so does freeing it. It gains no compare, conflict or round trip.
- There is a row for each arena in each partition that has a piece there. It goes by itself at zero.
- Any difference that a recount does not explain now keeps all of the arena's orphans until the scrubber has mended the map. Before, only one that touched them did.
