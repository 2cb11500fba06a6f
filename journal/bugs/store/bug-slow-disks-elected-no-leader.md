# Slow disks elected no leader

## Found by

An independent test of the fix for [a disk's last second](bug-a-disks-last-second-was-lost.md), which caused it.

## How it showed

Syncs took 200 ms or more, on the block servers or on the metadata servers, and one metadata server died. After a minute its partitions still had no leader.

## Cause

There were two.

- A vote had come to wait for witnesses, but the election's timers still ran from when it was cast. So the voter stood itself before its vote had left, and each new term voided the votes of the last.
- A witness saved its ledger once for each call, in turn. Busy servers call once a second each, and a call stays after its caller has left. On a slow disk the queue grew for as long as
  the load lasted. Nobody noticed until a server died, and votes and commits had to wait at its end.

## Fix

A replica whose vote is under way neither stands nor answers a pre-vote. Its timers start when the vote leaves. A candidate then allows the others twice as long as its own vote took,
up to 4 s, and backs off as before if that was too little. Votes still wait for witnesses.

One save of a ledger now takes the marks of all the calls that wait, so a call waits for two saves at most.

## Test

`TestSlowDisksElectALeaderAndKeepIt` in `store`, `TestCallsThatWaitForASlowLedgerShareOneSave` in `witness`, and the case `slow-disks-elect-a-leader`.

## Cost

A split vote takes longer to repeat on slow disks. In the simulated cluster under load, a new leader serves after 2-8 s with syncs of 300 ms, and after 5-25 s with 700 ms.
That is still slower than before votes waited for witnesses. No format or protocol changed.
