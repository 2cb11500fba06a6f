# One task reserved all the disks within a quota of 100 MB

**Found by** a tester, a model, at `b081fdbd`.

**How it showed.** Eleven calls of `fallocate` for 90 MB were granted in turn, and another show got `ENOSPC`.

**Cause.** Each was weighed against a total that lacked the earlier ones. Totals trail by a second, and a reservation takes no time.

**Fix.** A reservation of over a 4,096th of what a quota has left carries its own amount up through that quota, in its own transaction. One of over a 1,024th also compares the total. To remember grants in a leader's memory, or to hurry the totals first, would still have let tasks on other partitions share the same room.
Smaller ones are counted as writes are, so that a farm which reserves each frame does not take turns at one counter until its quota is nearly full.

A tester found two faults in the first version. Every such call compared the total, and 64 tasks that reserved 1 MiB each in 10 GB fell from 208 calls a second to 17. Without the comparison they still made only a third of their rate, probably because reservations take turns in each partition anyway, and the transaction is longer. So the threshold rose from a 16,384th. And a task that reserved and deleted in turn, eight levels down, got `EDQUOT` half of the time: the addition no longer cancelled with the delete at the leaf, and 250 ms did not carry the delete up. A reservation now waits the whole second that the manual gives.

**What is left.** Over 4,096 smaller calls within a second or two can still share the same room. The comparison [has since been put off to a 256th](bug-reservations-near-a-limit-gave-eio.md), since thousands of tasks got `EIO`.

**Test.** `TestAReservationFindsTheRoomOfOneThatWasJustDeleted`, `TestSmallReservationsTakeNoTurns`, `freed-reservation-makes-room`, `TestReservationsThatComeTogetherShareWhatAQuotaHasLeft`, and `preallocating-job-meets-its-quota`.

**Siblings.** A delete still trails, so a task that reserves and deletes in turn needs the totals hurried each time. The ration of those second looks is now spent only by one that ends in a refusal.
