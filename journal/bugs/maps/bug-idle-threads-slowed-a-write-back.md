# Idle threads slowed a map's write-back

**Found by** a tester, a model, at `b081fdbd`.

**How it showed.** With 512 idle threads, the recall of a map of 32 MiB took 30 s, and 3 s without them.

**Cause.** Each write-back looked at every thread of the map's users.

**Fix.** Those who ask about one process together share a look, which begins after they have asked. The recall took 4.3 s.

**Test.** `idle-threads-slow-no-write-back`. It sets a limit on time, so the checks do not run it.

**Siblings.** The searches of all processes for maps, for readers and for senders are shared in the same way.
