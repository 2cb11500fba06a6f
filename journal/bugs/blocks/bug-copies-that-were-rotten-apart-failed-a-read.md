# Copies that were rotten in different places failed a read

**Found by** a tester.

**How it showed.** Each copy of a frame had one bad byte, 500 KB apart. Reads of 1 MiB gave `EIO`, reads of 64 KiB succeeded, and nothing was mended.

**Cause.** The reader wanted the whole range from one copy, and reported nothing if every copy was bad.

**Fix.** When no copy gives the whole range and one is corrupt, the reader asks for each checksum's part by itself, and reports the damage. That also covers a copy that is half refilled beside a rotten one. Proofs and the scrubber already went by parts.

**Test.** `data`: `TestAReadIsPutTogetherFromTheSoundPartsOfAllCopies`. Case: `read-passes-copies-rotten-apart`.
