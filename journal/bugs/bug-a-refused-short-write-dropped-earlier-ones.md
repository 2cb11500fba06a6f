# A short write that found no room dropped the writes before it

**Found by** an independent test of writes and maps.

**How it showed.** A write of 16 bytes got `ENOSPC`, and the 31 MB that had been accepted before it were gone.

**Cause.** A part under 256 bytes names no call, so it passed for the rest of the call before it. To refuse the rest of a call failed the whole draft.

**Fix.** A call that runs out of room ends there. If the part did continue one, the kernel returns a short count, and exactly those bytes are published. For other errors the mount first asks whether the open call has returned.

**Test.** `sim`: `TestAShortWriteThatFindsNoRoomSparesTheCallBeforeIt`. Case: `refused-short-write-spares-earlier-ones`.

**Cost.** None.
