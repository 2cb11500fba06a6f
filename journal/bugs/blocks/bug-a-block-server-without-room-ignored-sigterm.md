# A block server without room ignored SIGTERM

**Found by** an independent test of [the fix for quotas](../store/bug-small-writes-took-the-last-of-a-quota.md).

**How it showed.** At its quota, a block server still ran 20 s after `SIGTERM` (`cases/blocks/block-server-without-room-ends-on-sigterm`).

**Cause.** The server waited for its calls, they waited for the journal, and the journal waited for room until the server had ended.

**Fix.** Once the server is told to end, a write of the journal that finds no room fails. So do the calls behind it, and the server exits with that error.

**Test.** `internal/block`: `TestAServerWhoseJournalWaitsForRoomEndsWhenItIsToldTo`.

**Cost.** None.
