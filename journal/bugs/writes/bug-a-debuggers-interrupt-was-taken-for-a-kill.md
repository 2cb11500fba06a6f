# A debugger's interrupt was taken for a kill

**Found by** a tester, a model, on a render node.

**How it showed.** A task under gdb got Ctrl-C while a write waited, and was continued. The write gave `EIO`, and its earlier writes were dropped.

**Cause.** A pending signal without a handler counted as fatal, though a tracer decides that.

**Fix.** In a traced thread only `SIGKILL` counts.

**Test.** `TestOnlySIGKILLIsSureToEndATracedThread`. Case: `debuggers-interrupt-drops-no-write`.

**Cost.** Under `strace`, no other signal ends a call that waits for the servers.
