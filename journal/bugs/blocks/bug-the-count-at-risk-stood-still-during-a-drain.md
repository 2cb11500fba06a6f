# The count of arenas at risk stood still during a drain

**Found by** a tester.

**How it showed.** A block server died while another was drained, and 15 s later `status` still counted no arena as short of a copy. The arenas of one that had been paused as the drain began stayed counted.

**Cause.** Only a plan makes that count, and no plan was made until the drain's pass had ended.

**Fix.** [A pass now gives way](bug-a-refill-waited-for-a-drain.md) to the next when a server comes or goes, and its steps go on.
Such plans meet arenas in the middle of a move, and at first counted them, which would have fired the alert throughout a drain. A move that is going well now does not count.

**Test.** `arena`: `TestArenasAtRiskAreCountedDuringADrain`. Cases: `arenas-at-risk-are-counted-during-a-drain` and `returned-server-is-not-at-risk-during-a-drain`.
