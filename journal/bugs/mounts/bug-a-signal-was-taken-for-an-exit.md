# A fatal signal was taken for an exit

**Found by** a tester, a model, on a render node.

**How it showed.** In an outage a task outlived SIGTERM and SIGKILL for the whole patience, if its closing thread blocked signals, or a handler raised the signal again.

**Cause.** A close waits if its process exits by itself. The mount told that from a kill by the signals that were pending for the process and not blocked in this thread.

**Fix.** It also reads the process's exit status, which the kernel sets as the process begins to die.
To count blocked signals was rejected: a program that blocks `SIGPIPE`, has one pending and exits with 0 would lose its writes.

**Test.** Case: `sigterm-ends-a-close-in-any-thread`, also with `HOW=raise`.
