# Readers that compared nothing held up writers

**Found by** testers at `b081fdbd`, with `trash-does-not-collapse-a-busy-directory`, `listing-a-snapshot-stalls-no-writer` and `overwritten-space-returns-beside-renames`.

**How it showed.** A trash policy cut a busy directory's creates from 116 a second to 4. A listing in a snapshot stopped the live directory's writers for two thirds of the time. Overwritten space came back at 16 pieces a second.

**Cause.** Three kinds of reader took claims, which exist only so that a transaction's compares can hold.

- `Peek` called `Get`, which claims the key under a ticket. Each trash entry peeks at its directory's mtime, which every change there stamps.
- `Store.Snapshot` wanted a moment at which no change to its ranges was prepared, and after three tries claimed them. The trash, the splitter, the totals and the scrubber claimed whole partitions so.
- A read of a snapshot was a validated `View` of the live keys and their history.

**Fix.** A read that is not compared claims nothing.

- `Peek` reads without the ticket.
- A view waits for the parts that are prepared when it is asked for, and then takes the state as the log has left it.
- A read of a snapshot that loses once is answered from such a view. Its pages also grow, where the last few names were sought one row at a time.

**Measured** on three cores, with `ROUND_TRIP=2` (2.5 ms in fact). These are renames a second, before and after the script's `trash set`, one run each.

| Nodes | A policy of 24 h | A policy of 0 | No `trash set` |
|---|---|---|---|
| 10 | 242 to 185, and 242 to 189 | 233 to 188 | 251 to 232 |
| 100 | 418 to 355 | 362 to 349 | Not run |

So 100 nodes keep 85% of their rate. Ten keep 77% of their earlier rate, which is 81% of that in the run without `trash set`. They wait for round trips, and a trash entry in another partition takes four more reads, one after another. To overlap those is the next step.
On loopback, all the overwritten space was back in 5 s, and a render beside two listings of a snapshot with 120,000 newer names never waited 0.1 s. The script's own 200,000 could not be made in time on those cores.

**What a view gave up.** It may lack a transaction from another home that is decided during the call, and yet have a later one that touches other keys. We read every caller. Each needs what was committed before the call, and whole transactions within the partition. Those that destroy something have it sealed or closed first, and take the view afterwards. The checker confirms each suspect in a transaction.
To lay the decided parts over the view was rejected: it only trades that anomaly for another, in which the view has a transaction and lacks one that read what the first overwrote.

**Siblings.** `SnapshotOf` claimed its ranges in the same way, such as the list of unlinked inodes, which renames change all the time. `snapshot diff` took a whole partition for each page.

**Tests.** `TestAPeekClaimsNothing`, `TestASnapshotHoldsUpNoChange`, `TestASnapshotAfterARangeWaitsForNoOtherOutcome` and `TestAReadOfThePastThatWritersKeepSpoilingHoldsNoneUp`.
