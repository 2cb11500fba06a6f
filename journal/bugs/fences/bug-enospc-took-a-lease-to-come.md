# On full disks `ENOSPC` took a lease to come

**Found by** reading the last fix for credit.

**How it showed.** While one mount was inside a long write, or a partition was stopped, the write that filled the disks waited for a lease and two seconds. With a shorter `--patience` it gave `EIO`. Room that `df` showed was refused.

**Cause.** Credit returned only with a seal, which needs every partition and the end of the holder's calls.

**Fix.** A writer that retires a tenure tells its block servers at once how much credit it still needs (`block.Waive`). Tenures are retired even while an earlier one waits for its seal.

**Test.** `sim`: `TestFullDisksRefuseAWriterWithinItsPatienceThoughAnotherCannotSeal`.

**Cost.** One new notice for each copy of a tenure. The last write still waits for the others' next renewal, or for the fence of a mount that has just died.
