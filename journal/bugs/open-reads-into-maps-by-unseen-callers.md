# Open: a read into a map is lost if its caller is not seen

`cases/read-into-a-mapping-survives-own-pid-ns`. A direct read [fills pages that have been dropped meanwhile](bug-a-read-into-a-map-was-lost.md), and without `/proc` the mount cannot store the bytes itself.

## Tried

We tried to keep the pages from being dropped at all while no other node changes the file. Under Linux 7.3:

| Build | Tiles lost, of 200 |
|---|---|
| As it is | 60 |
| Opens keep the pages (`FOPEN_KEEP_CACHE`) | 58 |
| And a new mtime keeps them (no `AUTO_INVAL_DATA`) | 58 |
| And the mount's own drops are taken out | 48 |

The reason is `mmap` itself. Mapping a file that is open for direct I/O drops all its pages, with no request: `mincore` shows a page of one map gone once a second is made.

## What is left to choose from

- Open every `O_RDWR` file through the pages, as before Linux 6.6. Then `mmap` drops nothing, but every such `read` and `write` has [the faults of pages](bug-readers-of-pages-get-wrong-bytes.md), and another node's change still forces a drop.
- Let unseen callers read every file through the pages, and not only those that lie still. That spreads the same faults to the files that change, where they show.

Each trades a rare loss for common wrong answers, so neither was built.
