# One large file stopped the scrubber for good

**Found by** an independent test of the operator's tools.

**How it showed.** With a file that took over two minutes to read, no pass ever ended. It was read again and again from its start, and rot elsewhere was never mended, under "All is well".

**Cause.** A slice of data could end only between files, and a slice that runs out of time is begun again.

**Fix.** A slice can end within a file, and the scrubber's cursor keeps the offset. fsck's slices do the same.

**Test.** `check`: `TestTheScrubberKeepsItsPlaceWithinALargeFile`. Case: `scrubber-passes-a-large-file`.

**Cost.** One more field in the stored cursor, the slice and its reply. Older servers skip it, and are never sent a place within a file.
