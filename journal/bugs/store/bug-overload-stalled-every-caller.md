# Overload stalled every caller, however little it asked

**Found by** an independent test at twice the store's capacity.

**How it showed.** Beside 3,200 writers, on servers that shared one core, a mount that made five files a second waited for up to 26 s for one. Healthy block servers were called down.

**Cause.** A server began every call as it arrived, so Raft, renewals and probes queued for a processor among thousands of them. And the load fed on itself in two ways. A mount with a slow call asked for the map 75 times a second.
And changes were refused as late again and again, since the refusal of an early call lowered the allowance that a later one had raised, and it lapsed after 10 s of slow successes.

**Fix.** While processors are short, a metadata server has 256 calls on files under way for each, and connections take turns for the rest (`wire/ration.go`). A leader that is heard from is seldom asked about. A slow success keeps the allowance up.

One run each of 30 s, on a busy machine:

| | The modest mount's longest wait | Requests for the map | Refused as late | Block servers called down | Files a second, of the best |
|---|---|---|---|---|---|
| Before | 7 s | 136,000 | 5,100 | 10 | 124% |
| Fewer questions | 26 s | 79,000 | 7,600 | 11 | 104% |
| That, and 64 calls | 3 s | 71,000 | 10,700 | 0 | 33% |
| Fewer questions, and steady allowances | 22 s | 94,000 | 2,200 | 11 | 103% |
| Those, and 256 calls (two runs) | 4-6 s | 34,000-35,000 | 1,500-1,600 | 0-1 | 75-82% |

The last two rows had allowances that could more than double at a step. That was dropped, since one pause of a server would have let a killed caller wait for 30 s in the next.

**Test.** `wire`: `TestCallsBeyondTheRationTakeTurnsUntilThereIsAProcessorToSpare`. `route`: `TestALeaderThatIsOnlySlowIsSeldomAskedAbout`. `lease`: `TestAnAllowanceOutlastsTheRefusalsOfEarlierCallsAndThenLapses`.

**Cost.** An overloaded server batches less, and did about a quarter fewer files. The writers that overload it still wait, for 10 s a file at the median. A leader that falls silent just after another reply is left up to 0.4 s later.
