# A join of extents moved the mtime

**Found by** reading. The manual listed it.

**How it showed.** Before a mount overwrites more than 16,384 extents, or all but a sliver of a piece, it publishes the old bytes again. If it then died, the file had its old bytes and a new mtime, so `make` would take it for fresh.

**Cause.** The servers took that copy for a write.

**Fix.** They already knew it by `OrIfExtents`, and now keep the mtime. Nothing new is sent or stored.

**Test.** `TestAJoinKeepsTheMtime`. We did not kill a real mount between the two steps.

**What is left.** The ctime moves, and holes among the joined extents become zeros. Only `SEEK_HOLE` and `st_blocks` show the latter.
