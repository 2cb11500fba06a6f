# A block server whose reads hung passed for well

**Found by** an independent test of the servers.

**How it showed.** It was chosen as a rebuild's source and target, and arenas stayed short of a copy.

**Cause.** Only writes and syncs were timed.

**Fix.** A server is stalled while any read is 10 s old.

**Test.** `hung-block-reads-hold-up-no-rebuild`.

**Cost.** A lock is taken twice more for each read. A disk whose queue is 10 s long counts as hung.
