# One failing slice stopped the scrubber

**Found by** us, while we held each background job against the common rule.

**How it showed.** In a test, one inode whose slice failed or hung kept the pass from ever ending. While it hung, every other partition got one slice in two minutes. `status` said nothing.

**Cause.** The lanes went in step, and a lane that failed stayed where it was.

**Fix.** A lap no longer waits for a slow slice. A lane that fails is set aside by the common rule, and waits if a partition is absent. Otherwise its slice is halved, and a single item that fails three times is left out.
The pass then counts as partial, so it denies no loss, and it frees no space. `status` names the item until a later pass has examined it.

**Test.** `check`: `TestAnItemThatCannotBeScrubbedHoldsUpNoOtherAndIsNamed`.

**What is left.** A new leader's scrubber needs every partition once, for its plan. What was left out is remembered only by that leader, until the next pass meets it again.
