# An old block server took its name back while its replacement caught up

**Found by** a review of [an earlier fix](../blocks/bug-a-removed-block-server-took-its-name-back.md).

**How it showed.** In a test, the old machine started at another address and displaced its running replacement, whose newer copies then counted for nothing.

**Cause.** A registration with the recorded disk was let through unasked. But the record names the old disk until the replacement has caught up.

**Fix.** The server at the recorded address is always asked.

**Test.** `arena`: `TestAnOldDiskDoesNotTakeItsNameBackFromAReplacementThatIsCatchingUp`.

**Cost.** A server that moves to a new address waits up to a second for the old one. To bring the old disk back, stop its replacement first.
