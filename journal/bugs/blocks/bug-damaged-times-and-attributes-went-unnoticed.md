# Times and extended attributes that were damaged in memory went unnoticed

**Found by** reading the code.

**How it showed.** A bit of a file's time, and one of an extended attribute, flipped in the memory of the only metadata server. A mount gave the wrong values (`cases/blocks/damaged-attributes-are-noticed`).

**Cause.** [The inode's checksum](bug-a-damaged-link-target-went-unnoticed.md) left the times out, and an attribute had none.

**Fix.** Each has one from the moment that it is encoded. A record that fails it gives `EIO`, and fsck reports it.

**Still open.** The time of a directory's last change is a counter, which the store raises without reading it so that creates do not conflict. An attribute's name is in its key. Neither has a checksum (`cases/blocks/damaged-directory-time-is-noticed`).
The leader could add one to the counter, but we found no place for it that a rolling upgrade allows, and nothing tells a server that the last old one has gone:

- After the eight bytes. An older server or mount reads a counter of any other length as zero, so it shows 1970, and its fsck reports the row.
- In the time's low bits. A time that an older leader wrote cannot be told from a damaged one.
- In a row of its own. An older leader moves the time and leaves that row, which again looks like damage. It would also add a write to every create.
  Mounts work out a directory's attributes from cached rows, so they would need that row too, and an older leader grants no row of a table that it does not know.

**Test.** `schema`: `TestAFlippedBitInATimeOrAnExtendedAttributeIsNoticed`.

**Cost.** Five optional bytes in each inode and attribute, which an earlier release ignores and drops. fsck mends an inode with a damaged time as it does any that it cannot read.
