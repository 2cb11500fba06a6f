# A leader on a lossy link is slow to give way

**Found by** the simulation's mix `sickness`, in one schedule of 150 (seed 1060).

**How it showed.** The leader of partition 0 lost packets each way, during an add and a drain. A save took 6.3 s, and the schedules allow 6. In another run that leader stayed for 10 s.

**Cause.** It was ailing only while a silence lasted, and the handover must itself cross the bad link.

**What was tried.** A server that has lost touch three times in 10 s with each of most others now counts as slow for 3 s more. That is kept. The seed still failed once in 40 runs, at 6.5 s, so **it is open**.

The simulated link has no fast retransmission, and so is worse than a real one. In the torture, 30% of real loss cost a save 1.1 s, in one trial.

## The schedules

Of seeds 1 to 500 at `9d0d1f63`, 498 passed, so the checks do not run this mix. In seed 370 the server on the lossy link was behind at every look for 6 s. In seed 486 a save took 6.4 s beside a hung disk. The cause of neither has been found.

| Remedy taken out | Noticed |
|---|---|
| The check of a port, the loss of a deaf server, patience with a follower, the way round a cut, the margin's witnesses | Within 25 schedules each |
| Giving way first | Not in 160 |
| Giving way to a slow server | Not shown: its one complaint, a save of 6.01 s, can also come with the remedy in place |
| The log for a slow server, places for each peer | Not before their runs were cut off, after a few minutes |
| The wait for a pong | Not run |
