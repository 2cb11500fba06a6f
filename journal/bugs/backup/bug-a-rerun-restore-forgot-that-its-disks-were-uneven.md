# A restore that was run again forgot that the disks were of different nights

**Found by** a tester, a model, with real servers.

**How it showed.** One fixed set had a later night's copies. The restore was cut short and run again. It asked for no repair, and 16 of 64 frames were nowhere.

**Cause.** Only the witnesses' marks showed the difference, and the second step has them forgotten. The verdict lived in the command until the third step.

**Fix.** The order carries the verdict. Each server syncs it before its witness learns of the new incarnation, and tells it to the next run. The restore also reads each partition's own flag, so it asks for the repair even if the first run had finished unseen.

**Test.** `restore-that-is-run-again-still-asks-for-a-repair`, `TestARestoreThatIsRunAgainKnowsThatTheSetsAreOfDifferentMoments`.

**Cost.** One more sync in an uneven restore, and one more scan of each partition's copy.

**Left.** If the order reached only servers that are all absent from the second run, the verdict is absent with them.
