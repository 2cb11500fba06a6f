# A closed file waited with the rename of another

**Found by** a tester, a model, at `b081fdbd`.

**How it showed.** A task closed its log just before another task renamed a dead node's frame. The log's next line waited for that node's fence. If its own node died meanwhile, the log was incomplete.

**Cause.** Any change in the partition took along the removal of the closed file's intent, and held that file's turn until it was answered.

**Fix.** A rename or a link, which may wait for a fence, takes along only the removal for its own file.

**Test.** `TestAClosedFileWaitsForNoRenameOfAnother`, and the case `closed-log-waits-for-no-other-rename`.

**Siblings.** Other changes can wait 4 s for a dead node that has cached their keys, and a file that they carry waits with them. That is still so. To give the turn back early would let a late removal end a later intent.
To withdraw the carrier and send it again could lose the refusal that a rename of many steps owes. A removal that names the intent's version would be exact, and needs a new field.
