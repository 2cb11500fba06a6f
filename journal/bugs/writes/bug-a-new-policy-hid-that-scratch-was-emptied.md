# A new policy hid that a directory had been emptied without one

**Found by** reading the code.

**How it showed.** A directory was emptied with its trash off, was given a policy, and was removed. `trash restore` brought it back empty, and exited with 0.

**Cause.** Only the policy at the time of the removal was looked at.

**Fix.** When its trash is turned on, an empty directory records when it last changed. One that still has entries records nothing, since its last change need not be a delete.

**Test.** `TestTurningTheTrashOnHidesNoEmptyingWithItOff`.

**Cost.** One more field in format 5. Turning a directory's trash on reads its first entry.
