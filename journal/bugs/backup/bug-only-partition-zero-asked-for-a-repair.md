# After the salvage of a set, `status` said to delete files that had only moved

**Found by** a tester, a model, with real servers.

**How it showed.** `status` said that all was well, and after a scrub that files were lost and should be deleted. The repair brought them all back. Drains did not wait for it.

**Cause.** `status` and the healer read only partition 0's flag. For any salvage, the scrubber recorded such files as lost, and `scrub --once` and a plain fsck said that they must be made again.

**Fix.** `status` and the last step of a drain ask every partition. A finding says whether its piece may only have moved. Such a finding records no loss, and every command that shows it asks for the repair.

**Test.** `salvage-of-a-set-has-no-moved-file-deleted`, `TestNothingIsCalledLostOrDrainedBetweenTheSalvageOfASetAndItsRepair`.

**Cost.** `status` reads one key in each partition. An emptied block server does not count as drained while some partition does not answer.

**Considered.** To copy the flag to partition 0. That leaves a time in which it is not there, and proofs would excuse the missing pieces of partition 0's own files.
