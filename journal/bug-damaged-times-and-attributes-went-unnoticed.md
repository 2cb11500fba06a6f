# Times and extended attributes that were damaged in memory went unnoticed

**Found by** reading the code.

**How it showed.** A bit of a file's time, and one of an extended attribute, flipped in the memory of the only metadata server. A mount gave the wrong values (`cases/damaged-attributes-are-noticed`).

**Cause.** [The inode's checksum](bug-a-damaged-link-target-went-unnoticed.md) left the times out, and an attribute had none.

**Fix.** Each has one from the moment that it is encoded. A record that fails it gives `EIO`, and fsck reports it.

**Still open.** The time of a directory's last change is a counter, which the store raises without reading it so that creates do not conflict. A checksum there would
be a new kind of write, which a replica of the last release could not apply (`cases/damaged-directory-time-is-noticed`). An attribute's name is in its key, and has none either.

**Test.** `schema`: `TestAFlippedBitInATimeOrAnExtendedAttributeIsNoticed`.

**Cost.** Five optional bytes in each inode and attribute, which an earlier release ignores and drops. fsck mends an inode with a damaged time as it does any that it cannot read.
