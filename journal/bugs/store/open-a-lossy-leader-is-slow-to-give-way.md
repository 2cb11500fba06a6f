# A leader on a lossy link is slow to give way

**Found by** the simulation's mix `sickness`, in one schedule of 150 (seed 1060).

**How it showed.** The leader of partition 0 lost packets each way, during an add and a drain. A save took 6.3 s, and the schedules allow 6. In another run that leader stayed for 10 s.

**Cause.** It was ailing only while a silence lasted, and the handover must itself cross the bad link.

**What was tried.** A server that has lost touch three times in 10 s with each of most others now counts as slow for 3 s more. That is kept. The seed still failed once in 40 runs, at 6.5 s, so **it is open**.

The simulated link has no fast retransmission, and so is worse than a real one. In the torture, 30% of real loss cost a save 1.1 s, in one trial. The checks run only seeds without this fault.
