# A truncation into the trash walked over its own tombstones

**Found by** a tester at `b081fdbd`, as a lead.

**How it showed.** To empty a file under a trash policy took 1.7, 3.7, 10 and 26 s for 50,000, 100,000, 200,000 and 400,000 extents.

**Cause.** Each step of 512 extents scanned from offset 0, over the tombstones of all the earlier steps.

**Fix.** The cut stores how far it has come. An older leader may drop that field, and then only starts from 0 again. On three shared cores, 200,000 extents took 9.9 s in place of 23.7 s, in one run each.

**Siblings.** A plain truncation takes its extents from the end and lowers the size, and a punch stores its place.

**Test.** `TestATruncationIntoTheTrashGoesOnWhereItsLastStepEnded`.
