# A piece that could be read was called lost

**Found by** an independent test of the operator's tools.

**How it showed.** Each copy of a piece had one rotten byte, in different places. The file read back right, but scrub and fsck said that it must be made again, and mended neither copy.

**Cause.** They judged whole pieces. Only readers and proofs went a checksum at a time.

**Fix.** Before a piece that every copy holds is called lost, each of its checksums is tried by itself. If each is matched somewhere, the copies are bad ones, and are mended from each other.

**Test.** `check`: `TestCopiesThatAreRottenInDifferentPlacesAreMendedAndNotCalledLost`. Case: `scrub-mends-copies-rotten-apart`.

**Cost.** A piece that is rotten everywhere is read once more.
