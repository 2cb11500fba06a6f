# A late discard could destroy a piece that fsck had given back

**Found by** reading the code.

**How it showed.** Only in the simulation. After the block servers had gone back to a backup, fsck gave a file the original of a moved piece. A request to discard that piece, which was made just before, then went through.

**Cause.** The partition looked for an owner first, and the control partition for missing copies afterwards. A repair in between passed both.

**Fix.** For an arena that has been compacted, the owners are read again after the copies, as a sweep does.

**Test.** `TestAnOriginalThatIsStillListedAsDeadIsKeptWhileItsCopyIsMissing`.

**Cost.** One more scan for each such batch of dead pieces.
