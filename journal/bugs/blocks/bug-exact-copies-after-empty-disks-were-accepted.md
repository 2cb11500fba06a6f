# Exact copies were accepted after empty disks

**Found by** a tester of the doubt on exact copies, with `exact-copies-after-empty-disks-take-no-only-copies`. `b081fdbd` has it too.

**How it showed.** Every block server started on an empty directory, and then on an exact copy of its disk. The copies took a file, which gave `EIO` once the originals were back.

**Cause.** The empty disk made the server's record a stand-in, and its file's identity then replaced the original's. The copy passed for the original by its disk's ID and tally.

**Fix.** The record keeps the identity of the last accepted file for as long as the server stands in, as it already kept that file's mount point. A disk counts as back only if it would not have been doubted in the original's place. No field was added.

**Siblings.** Exact copies that follow older copies were accepted in the same way, and so was an exact copy on the bare mount point that followed an empty directory. The same rule covers both.

**Cost.** If `b081fdbd` has stored the identities of stand-ins for all the servers, and the originals return only after the upgrade, they are taken for copies. Writes then wait for `paddock block drain --undo`, as `status` says.

**Tests.** `TestExactCopiesThatFollowEmptyOrOlderDisksTakeNoFile` and `TestACopyOnTheBareMountPointIsNotTheDiskComingBack`. The first failed now and then as first written, since its fake proof could pass a server that had just been killed. It now waits until both are down.
