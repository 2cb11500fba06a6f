# After an upgrade, counting stopped for good at much-linked files

**Found by** a tester, a model, at `b081fdbd`.

**How it showed.** After an upgrade from format 5, `du` stayed at 0 files of 612, and a quota in that partition refused nothing.

**Cause.** The count charged 512 records in one transaction. Those of much-linked files came to more than a transaction may change, and the same batch was tried for ever.

**Fix.** It follows the rule of background jobs. It goes on past an inode that fails, and stores its progress only below the first such.

**Test.** `TestFilesOfAnEarlierFormatAreCountedHoweverLargeTheirRecords`, and `upgrade-counts-files-with-many-links`.
