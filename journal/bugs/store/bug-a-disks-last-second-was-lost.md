# A metadata disk's last second was lost

## Found by

A review, and then an independent test of the servers.

## How it showed

One metadata server was down while the other two confirmed files. Both died, and one came back on a copy of its disk that was 0.3 s old. It and the third elected a leader,
every one of the files was gone, and `status` said "All is well".

## Cause

Witnesses heard of a server's mark once a second, and nothing waited for them. So the copy passed for the disk.

## Fix

An entry is committed when one more than a majority has it, or when a majority has it and witnesses have recorded marks that cover it. Votes always wait for witnesses.
The copy is then either harmless or known to be old, and the partition waits for the server that has the files. `status` names the witnesses that a server waits for, and `meta vouch` ends that wait.

We did not make a restarted server wait for every other voter. That needs no witness, but two servers could then never come back by themselves after a power cut.

A leader also tells its followers at once that a change of members is committed. With the new timing, a test removed and stopped a server before they had heard.

## Test

`TestACopyThatLacksOnlyTheLastCommitWaitsForTheServerThatHasIt`, `TestNoCommitIsLostWithTheLastMomentsOfAnyOneDisk` and `TestAVoteIsNotForgottenUnseen` in `store`, and the case
`disk-lacks-last-second`. The simulation's mix `rollbacks` takes its copies in the last moments.

## Cost

- A commit waits for the slowest of three replicas and not the second, for 20 ms at most. After that, and while a replica is down, it waits for one more round of syncs, on other metadata servers and on block servers.
- An election takes one more such round.
- With one of three metadata servers down, changes wait unless half of the block servers that are witnesses are up, or an operator vouches.
- Envelopes, reports and the status have new fields at their ends, which an older server ignores. A report says whether its server attests, and the acknowledgements of one that does not are taken as before.
