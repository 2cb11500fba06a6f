# A killed task's stores landed on its rerun's output

**Found by** a review of the limits that the documents admitted.

**How it showed.** A task mapped its output, closed it, stored to the map, and was killed while its node could not reach the block servers.
Its rerun wrote the file afresh on another node. All 100,000 bytes then became the dead task's.

**Cause.** Writes are held to a condition once their `close` is given up, and no `close` follows such stores. Neither the write-back nor the release says that the process was killed.

**Fix.** `client/leftovers.go`. To drop them whenever the file has changed would lose the stores of healthy programs that share a file between nodes.
To answer a write-back only once it is published would cost a commit for each page that the kernel launders.
So when the last handle that could be mapped is released, the mount notes the file's version. If another mount empties or shortens the file after that, the stores
that it cut off are dropped. At first they gave way to changed bytes too, but that [lost healthy programs' stores](bug-a-maps-last-store-gave-way-to-an-earlier-write.md).

A rerun is not told from a neighbour if it does not empty the file, or if it has done so before the mount has learnt the version, or if the mount cannot learn that within a second.
Stores were not leftovers while another process on their node had the file open `O_RDWR`. [A later fix](bug-a-bystander-kept-a-killed-tasks-stores.md) ends that.

**Test.** `internal/client`: `TestStoresThatOutliveTheirMap…`. Case: `killed-tasks-stores-spare-its-rerun`.

**Cost.** A release that leaves stores asks for the file's attributes.
Protocol: `Attr` has one more field, `EmptiedAt`. Without it, from an older server, only the sizes are compared.
