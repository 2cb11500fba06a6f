# A starved look for AIO failed the sync of a map

**Found by** running `read-into-a-map-is-kept-or-fails-its-sync` beside nine other steps on five cores.

**How it showed.** Both programs that read by Linux AIO got `EIO` from `msync`, though nothing had dropped their pages.

**Cause.** The mount reads a process's maps to learn whether it uses AIO. It gave that look 0.1 s, since the process may hold their lock while it waits for our write-back. A late answer of yes fails the next sync.
On a starved machine it was the mount's own thread that took so long, as in [an earlier bug](bug-a-starved-look-took-a-stranger-for-a-reader.md). That run was not traced, but a trace of a later one showed this path.

**Fix.** The look is given up only once its own thread is seen to wait for a lock, or after 5 s.

**Test.** `TestASlowLookForAIOIsNotTakenForOneThatWaitsForALock`, and that case.

**What is left.** With three copies and seven other steps on five cores, the case still fails, for its two asynchronous reads from a disk. Their syncs took about 30 s, and the mount dropped their pages meanwhile. Why it did was not traced.
