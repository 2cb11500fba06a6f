# `listxattr` exhausted a metadata server

**Found by** an independent test of the mount.

**How it showed.** An ordinary user's 900 threads listed the attributes of one file, and took a server past 2 GiB.

**Cause.** Each call read all the values, up to 16 MiB, to get at their names.

**Fix.** A scan can ask for keys alone, and this one does. So does the freeing of an inode.

**Test.** `namespace`: `TestListingAttributesCopiesNoneOfTheirValues`. Case: `listxattr-memory-is-bounded`.

**Cost.** An optional field in `store.Read`.
