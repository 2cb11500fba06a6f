# A short write that found no room dropped the writes before it

**Found by** an independent test of writes and maps.

**How it showed.** A write of 16 bytes got `ENOSPC`, and the 31 MB that had been accepted before it were gone.

**Cause.** A part under 256 bytes names no call, so it passed for the rest of the call before it. To refuse the rest of a call failed the whole draft.

**Fix.** The mount first asks whether the open call has returned. A first try ended any call that ran out of room, with a short count. That published part of a call, which seeds 399 and 469 of the simulation found.

**Test.** `sim`: `TestAShortWriteThatFindsNoRoomSparesTheCallBeforeIt`. Case: `refused-short-write-spares-earlier-ones`.

**Cost.** None.
