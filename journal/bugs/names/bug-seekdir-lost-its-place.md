# seekdir lost its place

**Found by** an independent test of listings, and for 32-bit programs by reading.

**How it showed.** A program noted its place after a name, deleted that name, read on, and went back. If 65,536 other names had been listed on its node meanwhile, it got `ESTALE` and no names. An offset that was cut to 32 bits, as `telldir` does in a 32-bit program, gave an empty listing or `EINVAL`.

**Cause.** Both came with offsets that stand for names. The mount looked for the name in a cache that all listings share, and not among the entries that the open directory keeps. The low half of an offset meant nothing by itself.

**Fix.** The open directory's own entries are searched first. Each half of an offset is positive and marked, and the low one is accepted alone.

**Test.** `cases/names/seekdir-outlasts-another-listing`, and `TestAListingGoesOnFromItsNameThroughAnotherOpen` for 32 bits.

**Cost.** A seek hashes up to about 4,600 names. Offsets have 60 bits of hash, and 30 in a 32-bit program. One that is built without large-file support gets `EOVERFLOW` from `readdir`, as 64-bit inode numbers already gave it.
