# A directory's rename crashed a mount

**Found by** `TestANewNameDoesNotOvertakeWrites` and the comparison with a local filesystem, before any release had it.

**How it showed.** The mount panicked if it renamed a directory while the report of any intent was under way.

**Cause.** The map of reports had come to hold a struct, and `WrittenBeneath` still took its values for inodes.

**Fix.** It reads the struct.

**Test.** Those two, which meet it only when a report happens to be under way.
