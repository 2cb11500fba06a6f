# An unanswered change excused a later loss

**Found by** an independent test of the promises about incomplete files.

**How it showed.** A task's first write was published, but the answer was lost. The outage outlasted the mount's patience, so the second write was dropped.
`mv tmp current` then succeeded, and every node read half a file. No fence was involved.

**Cause.** The mount reported the loss with the last version that it had heard of. The servers took its own unanswered commit for a later write, which lifts the bar on a replacement.
An unanswered truncation did the same. So did the publication that follows `LeaveIncomplete`.

**Fix.** A loss has at least the version at which its epoch left the file. The servers know that from the `Writing` intent, which follows each of the epoch's changes and nobody else's.

- The first report takes that version. It comes after every change that was given up, since `lease.Change` makes it wait for their outcomes.
- The report that the writers have heard keeps the version of the first. By then the intent may be that of a rerun on the same mount.
- A removal of the intent that was queued before the loss now leaves it alone. Reading found that it could overtake the report, and no test forces it.
- `LeaveIncomplete` holds the intent, and reports again once the draft is published.

To take the file's present version was rejected, since a late report would condemn another node's rewrite. To take the intent's at every report would condemn a rewrite on the same mount.

**Test.** `internal/client/intent_unanswered_test.go`. Case: `unanswered-publication-excuses-no-later-loss`.

**Cost.** A plain create, write and close pay nothing, and no encoding has changed.
A change that needs no intent, such as `truncate(2)` by name, counts as earlier than the loss if the same mount makes it before the report arrives. That gives an error, and loses nothing.
Two holes were left: a truncation that commits after the report, and stores to a map that are lost after the intent has gone. [A later rule](bug-a-change-that-replaced-nothing-excused-a-loss.md) closed both, and takes the file's present version after all.
