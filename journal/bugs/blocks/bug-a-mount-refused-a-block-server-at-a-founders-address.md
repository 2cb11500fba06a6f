# A mount refused a block server at a retired founder's address

**Found by** an independent test of [the fix for trials at such an address](../backup/bug-a-mount-trusted-a-retired-founders-address.md), which caused it.

**How it showed.** A founder was replaced, and a block server was started on its host and port. A mount that had run all along failed every connection to it, so it could not read the copies there.

**Cause.** A mount asks whoever answers at a former metadata server's address for its map. A block server says `ErrBusy`, as for any method that it lacks, and the mount hung up.

**Fix.** `IsOurs` (`route/route.go`) takes that answer to mean that it is no metadata server. One that is has its map ready before it accepts a connection, and the question is a connection's first, so there is room for it.

**Test.** `witness`: `TestABystanderMayCallABlockServerWhereAMetadataServerWas`. Case: `block-server-takes-a-retired-founders-address`.

**Cost.** None.
