# `status` said that all was well while background work was stuck

**Found by** several testers, all models, at `b081fdbd`.

**How it showed.** Freeing, counting and pruning could each fail for ever, with at most a line in one server's log. `status` said "All is well".

**Cause.** Each job had its own way with a failure. Some dropped the item until the next scan, some repeated the whole batch, and none told anybody. Their batches were counted in items, whatever their size.

**Fix.** Package `meta/job` has the one rule, and keeps the items that have failed. `status` asks each metadata server for them. Freeing and splits size their transactions by bytes, and no round of freeing waits for another's slowest batch.

A first version counted an item as stuck at its first error. Some such errors pass by themselves, as when a repair overtakes a recount, so it now takes two. A repair by fsck gives every item a new turn, or `status` would go on asking for that repair.

**Test.** `TestAFileThatCannotBeFreedIsNamedAndKeepsNoOther`, `TestStatusNamesAStuckJobItsItemAndItsError`, and the tests of `meta/job`.

**Siblings.** A census, which every round of freeing asks for, went through every mount's open files under the mutex that renewals need. Each report is now sorted as it arrives, and searched outside the mutex. That was read from the code, and never shown.
