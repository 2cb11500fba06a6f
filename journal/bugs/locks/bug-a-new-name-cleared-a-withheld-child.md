# A new name cleared a child from which a lost lock was withheld

**Found by** an independent test of [the fix for such children](bug-a-block-that-withheld-a-lost-lock-wrote-on.md).

**How it showed.** `{ sed -i ...; } 9>&-` replaced the next holder's file.

**Cause.** Its create was spared, and so it was remembered as blameless.

**Fix.** Nobody is remembered who was spared only for one call.

**Test.** `withheld-child-that-adds-a-name-overwrites-nothing`, `TestAChildFromWhichALostLockIsWithheldChangesNothingThatExists`.

**Cost.** None.
