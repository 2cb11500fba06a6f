# Healthy servers held elections under load

**Found by** an independent test at twice the store's capacity.

**How it showed.** With 3,200 writers on servers that shared one core, leads changed 11 times in one run, with no fault.

**Cause.** Reports wait for a processor among thousands of calls, and 400 ms of silence counted as a death.

**Fix.** Each server measures how long its goroutines wait, and asks the others to bear sixteen times that, up to 4 s. Elections, a leader's check of its majority and the test for a stalled sync all go by that.
The calls themselves were [bounded later](bug-overload-stalled-every-caller.md).

**Test.** `host`: `TestOnlyRepeatedWaitsAskForPatienceAndOnlyForAWhile`. Case: `overload-holds-no-election`.

**Cost.** A leader that dies while a server is overloaded is replaced after up to 4 s, and not 0.4. One new last field in a report.
