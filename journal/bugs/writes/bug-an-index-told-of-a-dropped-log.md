# An index told of a dropped log

**Found by** reading the code.

**How it showed.** The block servers were away for longer than a mount's patience while a program stood between a write to its log and a store to its index. The log's writes were dropped, and the stores to its index were published later.

**Cause.** A map's release looked only at the drafts that were still there. One that had failed before was forgotten.

**Fix.** An unlock or a release of a locked map also looks for dropped writes whose writer has had no error, and then counts the stores as lost. The unlock itself tells the servers, so the next holder cannot miss it.

**Test.** `TestNobodyGoesOnFromAMapThatTellsOfDroppedWrites`, `index-tells-of-no-dropped-log`.

**Cost.** The mount cannot know which map tells of which file. Such a loss makes the users of every database that is being used on that node open it again.
