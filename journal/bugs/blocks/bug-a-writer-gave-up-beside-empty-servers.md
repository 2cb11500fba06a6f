# A writer said `ENOSPC` beside empty servers

**Found by** an independent test of the servers.

**How it showed.** Twelve servers were nearly full, and two empty ones were added as the runbook says. A frame failed with `ENOSPC`, with 71 GiB free.

**Cause.** The leader prefers spare arenas, which lay on the old servers, and a writer gave up after any three refusals.

**Fix.** Only a refusal by a server that has failed the piece before counts. The writer asks to avoid those, so it gets one again only if there is no other.

**Test.** `data`: `TestAWriterSaysThatTheDisksAreFullOnlyIfAllAre`. Case: `added-servers-end-enospc`.

**Cost.** A true `ENOSPC` can take one try for each nearly full server.
