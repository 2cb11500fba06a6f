# A link's target that was damaged in memory went unnoticed

**Found by** the case `damaged-link-target-is-noticed`.

**How it showed.** One bit flipped in the memory of the only metadata server. A mount gave the wrong target, and fsck found nothing.

**Cause.** A row was first checksummed on its way to the disk, and one replica has nothing to compare with.

**Fix.** An inode carries a checksum of its permissions, owners, device and target from the moment that it is encoded. One that fails it is a bad record: calls get `EIO`, and fsck reports it.

**Test.** `schema`: `TestAFlippedBitInWhatNoOtherRowRepeatsIsNoticed`, and that case.

**Cost.** Five optional bytes in the inode, which an earlier release ignores and drops. Times and extended attributes [got theirs later](bug-damaged-times-and-attributes-went-unnoticed.md). A request has none before it is encoded.
