# Overwritten bytes keep their room

**How it shows.** A piece keeps all its room while any byte of it is in use (`cases/overwritten-space-returns`).

**Nothing was built.** Three designs were weighed, and each either fails the case or puts data at risk.

| Design | Why not |
|---|---|
| Compaction copies only the 64 KiB blocks that are in use, whose checksums it has | The case's 500 records would keep 62 MiB, over its 50. It also has the next row's fault. |
| Compaction copies only the bytes in use | A salvage from a backup finds a moved piece by the checksums of all of it. Files that nobody had changed since the backup would be lost, unless notes and the repair's search learnt of parts. |
| The mount rewrites what its overwrite leaves of a piece | Overwrites would need a look-up, a read and a second, conditional publication, beside other nodes' writes and maps. |
