# A move within a quota opened it, or filled it

**Found by** the recorder, which a model wrote, at `b081fdbd`.

**How it showed.** Each rename to a deeper directory let a refused task write for 2 s. After a rename towards the top, an outage on the old path gave `EDQUOT` in a quota that was 60% full.

**Cause.** A move's subtraction and addition went up the tree apart, and a total was believed when only one had arrived.

**Fix.** A move of over a 65,536th of a limit carries both halves to where they meet, in its own transaction. For smaller ones, the totals are hurried before a full quota is taken to have room, as they already were before one was called full.

The first threshold was a 1,024th. By arithmetic, the 600 such moves that one node can have under way would then be over half of the limit.

Three other designs were weighed, and not built:

| Design | Why not |
|---|---|
| Refuse only once every partition has settled | An outage anywhere would then lift every quota. |
| Count nothing that lies beneath an absent partition | With a set down, that is nearly all of a real tree. |
| Carry every move at once | Each frame that is renamed out of a staging directory would need its parent's partition too. |

**What is left.** Small moves whose old path has an absent partition are counted twice until it returns, which `small-moves-beside-an-outage-fill-no-quota` shows in a quota that is 99% full. To end that, the counters would have to say which amounts come of moves, or every move would have to wait for the outage. A steady stream of them keeps a total off by those of the last moments.

**Test.** `TestALargeMoveNeverShowsInTheTotalOfItsQuota`, `TestSmallMovesWithinAFullQuotaLetNoCallIn`, `move-within-a-full-quota-lets-no-write-in` and `move-beside-an-outage-fills-no-quota`.

**Siblings.** A link and an unlink move a file's charge too, and take the same path. A directory that was renamed had no total until the next round, which opened its own quota. Its total now moves with it.
