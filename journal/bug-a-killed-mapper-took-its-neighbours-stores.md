# A killed mapper took its neighbour's stores with it

**Found by** a case that was written for [the fix for killed mappers](bug-a-killed-mapper-made-no-close.md), which caused it. It failed in its second run.

**How it showed.** Two tasks on one node stored to one page. One was killed while the block servers were away, and another node wrote the file. The healthy task's store was dropped too.

**Cause.** The mount knew a mapper by its faults. The healthy task found the page loaded, so the killed one seemed to be alone, and the draft was deserted.

**Fix.** Stores are given up only if every `O_RDWR` handle of the file has been faulted through, all who opened or faulted them were killed, and no earlier release left stores (`allWereKilled` in `mount/mappers.go`).
Otherwise the killed process waits for the publication. One neighbour is still unseen: a child that inherited a killed opener's map, lives on, and has never loaded a page.

**Test.** `TestAKilledProcessSparesTheStoresOfANeighbourThatTookNoFault`, and `cases/killed-mapper-spares-its-neighbours-stores`, which now forces that order.

**Cost.** A bystander that only has the file open `O_RDWR` counts as a neighbour too, so in an outage a killed mapper beside one can outlast `SIGKILL` for the patience.
