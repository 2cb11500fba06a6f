# Each input's recall searched the whole machine

**Found by** a tester, a model.

**How it showed.** A renderer had 2,000 textures open, and the servers paused for 8 s. Its reads stood for another 80 s.

**Cause.** Every delegation had lapsed. Each recall read the state of every thread of the machine and the descriptors of the busy ones, and then watched those threads, to find reads that made no request.

**Fix.** Recalls that come together share the search, and then the watch (`wait.Rounds`). A round begins after all its callers came, so it shows what a search of their own would. To share only the search left 12 s, and to share both left 6 s, in one run each.

**Tests.** `proc`: `TestFilesShareOneSearchForTheirReaders`. Case: `open-textures-are-read-soon-after-an-outage`.

**Cost.** A recall may wait for the round before its own, and for the suspects of other files.
