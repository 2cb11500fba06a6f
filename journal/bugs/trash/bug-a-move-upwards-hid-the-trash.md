# A move upwards hid a shot's trash

**Found by** an independent test of the fix for new parents.

**How it showed.** A sequence was moved into a show that had once been private, and a shot was moved up out of the sequence. A user could no longer restore a frame that had never been behind a closed directory.

**Cause.** Only the sequence noted when it had come below the show. Once the shot left it, the show's old permissions guarded all of the shot's past.

**Fix.** A directory that moves up takes that time from those that it leaves.

**Test.** `TestAMoveUpwardsChangesNobodysViewOfTheTrash`. Case: `trash-stays-visible-after-a-move-up`.

**Cost.** None.
