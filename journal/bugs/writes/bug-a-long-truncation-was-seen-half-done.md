# A long truncation was seen half done, and starved beside writers

## Found by

Independent tests of the mount.

## How it showed

While a file of 10,000 extents was emptied, another node saw 26 other sizes. Beside other nodes' writes the call never ended, or gave `EIO` with half the file left.

## Cause

One transaction drops 512 extents, and each step showed. A write between two steps put the size back, and the next step dropped that write.

## Fix

The first step records a `Cut` in the inode, which hides the rest from readers (`namespace/cuts.go`). Any change to the file's bytes first takes the steps that are left. A punch goes the same way.
The stored size and extents stay consistent at every step, so the checker and compaction need not know of it.

## Test

`TestALongCutTakesEffectOnceAndAtOnce`, and the cases `truncation-is-whole` and `truncation-beside-writers-ends`.

## Cost

An optional field in the inode, of one byte when empty. A server or a caching mount of an earlier release ignores it, and shows the steps as before. Writers wait for the steps.
If the call fails between them, the hidden extents take space until the file is next written, [scrubbed](../blocks/bug-a-half-done-truncation-kept-its-space.md) or removed.
