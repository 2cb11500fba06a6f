# A quick start on an empty directory made the real disk old

**Found by** an independent test of the core.

**How it showed.** Two followers came back within half a second without their volumes. Once the real disks were mounted, both counted as old, and only a salvage ended the outage.

**Cause.** A server that stands by took any leader's claim as proof that the store could do without its last disk. A leader goes on claiming for up to a second after its majority has gone.

**Fix.** The server must also have heard, since its start, from a majority of each partition's voters.

**Test.** `store`: `TestAQuickStartOnEmptyDirectoriesDoesNotMakeTheRealDisksOld`. Case: `quick-empty-start-spares-the-real-disk`.

**Cost.** An emptied server that is cut off from most voters of some partition is not refilled until it hears them.
