# Deaths that a map must hear of

Two things are asked of a shared map. An independent checker of recorded calls allows no error on a healthy mount. And no map may go on as if nothing had happened when stores were lost. Both cannot always hold.

## Why

Take nodes A and B, which have one page mapped. A stores to it, and its mount is killed before any further call. B then stores, and calls `msync`.

- These are the calls of `once-unlocked-map-tells-of-lost-stores`. A's store is gone, so B must get an error.
- They are also two of the checker's `slot.set`, with a kill in the first. It counts B's `EIO` as a broken promise.

The programs differ only in whether B cares for A's bytes, and no request says which bytes of a page were looked at.

Nor can a node that has only looked be told from one that has stored. The kernel asks for a page once, and a store to a page that it has makes no request. The servers get the same messages in both histories until A gives the page back.

SQLite adds a third. It syncs its log, stores to its index, and ignores a failed unlock. If A dies just before that unlock, the commit is confirmed and the index lacks it. If B's next lock succeeds, B writes over that commit, which the checker counts.
If it fails, the checker counts that. Only `EAGAIN` would pass, and a program that waits out a busy database would then wait for ever. To clear the index's header, so that SQLite rebuilds it, would be to change bytes of a file by a guess at its format.

## What can be done

A node can [give the pages back at a sync or an unlock](../bugs/maps/bug-a-death-that-lost-nothing-failed-a-map.md). An error is left if it fails between a touch and such a call, or where that would not be safe.

`682c5c62` also gave them back soon after any touch. Seed 77104 went from 14 violations to 1 and 5 in two runs, 77101 held, and 77102 and 77103 had 3 and 6 such errors. Each that we traced followed a node that failed in the middle of using the map. But that timer lost reads into maps, and was taken out.

We also considered telling nobody once a file's users have been seen to take turns. Programs that each set a table up under a lock, and then use it with none, would lose stores in silence.
Without it, seed 77105 had 11 such `EIO`s and one `SIGBUS` of SQLite, as many as before. `death-after-a-look-fails-no-map` shows what is left.

A second reader, a model, agrees that the two histories cannot be told apart at the moment of death. But the case waits 2 s, so a hand-back after a second's rest would cure it with no guess: a timer would only decide when to act.
That is a trade, and no proof. A hand-back at a sync or an unlock knows that its caller is in no other call. One by a timer does not, so each could lose [a read that the mount cannot see](../../docs/delegations.md#direct-reads-into-a-map), with no fault at all. We did not build it again.
