# A `sendfile` went on after its pages were dropped

**Found by** a tester, a model. We had put it down to the kernel.

**How it showed.** On Linux 7.3 98 of 151 calls of `sendfile` mixed two writes of another node, on a busy machine.

**Cause.** That kernel splices cached pages with no request, and our proof stopped there. But a write drops the pages, so the step that would mix two states must first load one, and that is a request.

**Fix.** A load by a copy, beyond the offset at which the call began, is refused unless the file is known to be unchanged since before the call. The kernel then returns the count so far. The next call begins at the refused page, and is served.

**Test.** `one-sendfile-sees-one-state`.

**Cost.** A load reads one file in `/proc` if its file has changed since the open. The first copy after a change may be short though it would have mixed nothing.

**What is left.** If another thread on that node loads the new pages first, the copy takes them with no request (`one-sendfile-sees-one-state-beside-another`). That part is the kernel's. A plain `splice` and a 32-bit program's copy are not checked.
