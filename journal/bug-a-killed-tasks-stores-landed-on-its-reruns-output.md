# A killed task's stores landed on its rerun's output

**Found by** a review of the limits that the documents admitted.

**How it showed.** A task mapped its output, closed it, stored to the map, and was killed while its node could not reach the block servers.
Its rerun wrote the file afresh on another node. All 100,000 bytes then became the dead task's.

**Cause.** Writes are held to a condition once their `close` is given up, and no `close` follows such stores. Neither the write-back nor the release says that the process was killed.

**Fix.** `client/leftovers.go`. To drop them whenever the file has changed would lose the stores of healthy programs that share a file between nodes.
To answer a write-back only once it is published would cost a commit for each page that the kernel launders.
So when the last handle that could be mapped is released, the mount notes the file's version. If another mount changes the file after that, the stores
are dropped where it has been emptied or cut off, and so is each run of them, within a page, under which the bytes are neither those that it replaced nor its own.

A rerun is not told from a neighbour if it does not empty the file and writes again just the bytes that were there before, or if it has finished before the mount has handled the release.
Stores are not leftovers while another process on their node has the file open `O_RDWR`.

**Test.** `internal/client`: the three `TestStoresThatOutliveTheirMap…`. Case: `killed-tasks-stores-spare-its-rerun`.

**Cost.** Unpublished stores keep the bytes that they replaced in memory, unless those are zeros. A release that leaves stores asks for the file's attributes.
Protocol: `Attr` has one more field, `EmptiedAt`. Without it, from an older server, only the bytes are compared.
