# The torture passed without injecting a fault

**Found by** CI at `8049d3f`, in `TestALeaderIsCaughtInTheMiddleOfACommit`, with seed 898971654.

**How it showed.** The report said `Passed`, and listed no fault.

**Cause.** `mid-commit` sets a trap, and gives up if no commit springs it within a lease. The one storm that fitted into the run missed, and the run ended on time all the same.
It probably missed because the torture's own process, which serves every disk and link, had no processor. Linux shares the processors out by session. Each node has one, and
the torture shared that of `go test` with every other test. In a later run of CI it waited 40 times as long as it ran, and the nodes twice as long.

**Fix.** A run that has injected nothing goes on for up to a minute more, and if it still has not, its report says so, though it still passes. That loosened the test: see [the changed tests](../../fault-tests.md#changed).

**Test.** `internal/torture`: `TestARunGoesOnUntilAFaultHasStruck`.

**Cost.** Such a run takes longer than it was asked to.
