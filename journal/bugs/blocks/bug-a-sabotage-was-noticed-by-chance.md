# The sabotage of a block server's sync was noticed only by chance

**Found by** a model that measured how often the seeded schedules notice each sabotage, on seeds other than those of the checks.

**How it showed.** With the sync patched out, 1 of about 1,170 schedules from seed 5000 gave the complaint that the test seeks. The test has 2,000 schedules, each of
about a second, and its package has 15 minutes. It passed because one of its first seeds gave that complaint, which any change to the simulation could end. We did not see it fail.

**Cause.** Only a schedule's first complaint counts. The test sought a reader's or the scrubber's. But the healer nearly always meets the loss first, and the
schedule then says that the cluster does not heal, since no server has a sound copy. 101 of those schedules began so.

**Fix.** That complaint counts too. The seeds, their number and the limits are the same. A second reader found it slightly looser, since it needs no reader's complaint, and sound.

**Test.** `TestSimulationMissesEachSafeguard/the_block_server's_sync` itself, which then needed five schedules.

**Siblings.** The other eleven sabotages that the checks seek in schedules were measured from seed 5000 too, each until it had been noticed two or three times.

| Sabotage | Noticed |
|---|---|
| The epoch check | 2 of 200 |
| A scan that misses the window | 3 of 70 |
| The drain | 2 of 28 |
| The other eight | 3 of at most 28 each |
