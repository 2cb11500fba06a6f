# Keeping inputs on the node

**Problem.** A cached open needed no server, but its first read asked for the extents and then for the bytes: 4.7 calls for each file of `bench render`.
And read-ahead took two neighbouring requests for a stream, fetched whole extents, and dropped them at the next seek.

## Options

| Choice | Taken | Passed over, and why |
|---|---|---|
| The key of bytes | File, arena, offset, length and checksum of each 64 KiB | File and version: a salvage can give a version twice, and each small write would drop the whole file. |
| The key of extents | Version, size, allocation and ctime | The version alone, since `fsck` mends extents without raising it. A map that does not add up to the allocation is not kept. |
| Where | The mount's memory | The kernel's pages: they need a delegation, which is a commit, and `read` through them can meet zeros. Not built here. |
| Eviction | Segmented LRU, where a use within 1 s does not count as a second | Plain LRU, which a stream flushes. A stream of short reads uses each chunk many times, so plain counts would protect it too. The 2Q of `golang-lru` counts entries, not bytes. |
| Listings | Pages, by the directory's granted times | Building them from shelves, which stop at 256 entries. |

Those that were passed over were judged by reading, and not measured.

## Numbers

One run each, side by side on an overloaded machine, so only the counts mean anything. `bench render --rate 80 --duration 40s --seed 1` on two new mounts, whose cold start is included.

| | Before | After |
|---|---|---|
| Files finished | 2,256 | 2,728 |
| Calls for extents, a file (kept maps) | 2.28 | 0.42 |
| Reads from block servers, a file (kept bytes) | 2.41 | 0.58 |
| `scattered-reads-fetch-little-more`, MB fetched for 48 | 540 | 67 |

That benchmark's 12 MB of inputs all fit, which flatters any cache. With 310 MiB of textures (`--rate 200 --duration 25s`), a file took 0.25 calls for extents and 1.16 reads.

## Wrong guesses and misses

- Not every change of an entry moved its directory's time: `fsck` removed dangling entries without that, and a kept listing went on showing them. It now moves the time.
- At first a read after a seek kept its chunk only if the file was granted. The next short read then fetched it again, and tiles cost 1.55 times their size.
- Only a map that was asked for from the file's start was kept, and a tile's read asks from the tile. With textures, asking from the start took the calls for extents from 0.75 a file to 0.25.
- Links' targets needed nothing, as they are part of the cached inode.
- There is no cache on the node's disk, and files with over 1,023 extents fetch their map at each open. Two readers that miss one chunk together both fetch it.
