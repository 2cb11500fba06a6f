# Open: exact copies are accepted after empty disks

**Found by** a tester of the doubt on exact copies, with `exact-copies-after-empty-disks-take-no-only-copies`. `b081fdbd` has it too.

**How it shows.** Every block server starts on an empty directory, and then on an exact copy of its disk. The copies take a file, which gives `EIO` once the originals are back.

**Cause,** by reading. The empty disk makes the server's record a stand-in, and its identity then replaces the original's. The copy passes `hasDiskBack` by its disk's ID and tally.

**The fix to try,** for which there was no time: keep the original's identity beside `FormerDisk`, and compare it there.
