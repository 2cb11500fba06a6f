# The scrubber took a huge directory in one slice

**Found by** reading the code.

**How it showed.** It was not run at that size. A slice looked up all of a directory's entries, so with millions it would pass its two minutes each time, and the pass would never end.

**Cause.** A slice could end only between inodes.

**Fix.** The first slice counts all the entries, which needs one snapshot, and looks up a share. Later ones go on from a key, which the cursor stores.

**Test.** `TestTheScrubberKeepsItsPlaceWithinALargeDirectory`.

**Cost.** One more field in the cursor, and in a slice and its reply.
