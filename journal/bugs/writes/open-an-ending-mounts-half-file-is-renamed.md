# While a mount ends, another node renames its half file over a good one

**Found by** a tester, a model, who was trying this release's fixes.

**How it showed.** The recorder met it in seed 97005. After `SIGTERM` or `umount -f` a task's `write` and `close` failed, and another node's rename then succeeded, in 3 to 5 files of 5. `b081fdbd` does the same.

**Cause,** from reading. The connection ends before the epoch is given back. Until then the epoch answers hails and renewals, so it passes for a live writer.

**It is open,** and no fix has been tried. Have a mount that is ending answer no roll, or report its open files as lost before it fails their calls.

**Test.** `ending-mount-lets-no-half-file-be-renamed`.
