# Idle threads slow a map's write-back

**Found by** a tester, a model, at `b081fdbd`.

**How it showed.** With 512 idle threads, the recall of a map of 32 MiB took 30 s, and 3 s without them.

**Cause,** from reading. Each write-back looks at every thread of the map's users.

**It is open,** and no fix has been tried. Share one look among the write-backs of a recall.

**Test.** `idle-threads-slow-no-write-back`.
