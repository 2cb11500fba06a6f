# Thousands of waiting calls starved the router that they waited for

**Found by** `TestARunawayNodeCostsOthersNoLeaseAndNoError`, whose 3000 callers once got no answer in 8 s on a slow host.

**How it showed.** With the callers on a twentieth of a core, the first answer took 4 s, and 937 came in all.

**Cause.** Every call that knew no leader, or had waited 200 ms for one, woke ten times a second to ask for the map. They crowded out the goroutines that make the connection and read the answers.

**Fix.** One waiting call at a time keeps asking, and news wakes the rest. In the same trial the first answer took 1 s, and 7707 came. A second trial, with 32 threads beside 100 others on one core, showed no gain.

**Test.** `internal/route`: `TestCallsThatWaitForNewsDoNotEachWakeUpToAsk`.

**Cost.** None known.
