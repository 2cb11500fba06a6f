# A rewritten header excused a body whose writes had all failed

**Found by** a tester, a model, who read the fix for [changes that replace nothing](bug-a-change-that-replaced-nothing-excused-a-loss.md).

**How it showed.** An outage dropped a header, and each write of the body then gave `EIO`. A last step filled in the header, and the file replaced a good one with 512 bytes of a million.

**Cause.** What a loss was `Missing` was fixed when its draft failed. The writes that the failed draft refused were left out. So was the rest of a long call, which the kernel does not send after an error.

**Fix.** Each refused write widens the loss by the rest of its call, and the loss is reported again (`client/intent_refused.go`). A report reads the spans as it is sent, so any number of failed writes have at most two reports waiting.
A file that has been emptied since is left alone.

To report "anywhere" while the failed descriptor is open was not built. A program that writes the bytes again through a new one would be refused until it had closed the old.

**Test.** `TestAFileLacksEachWriteThatFollowedItsLoss` and `TestAWriteThroughAFailedHandleSparesARerun`. Case: `rewritten-header-excuses-no-refused-body`.

**Cost.** Only a write that fails pays. A wider report brings back spans that had been overwritten since the first.

**What is left.** A failed `write` does not move its offset, so a run of them all name the same place, as retries would. The file is taken to lack the longest.
