# Room never returned where holes cannot be punched

**Found by** an independent test of the disks.

**How it showed.** Block servers on such a filesystem filled once. With every file deleted, writes still got `ENOSPC`, also after a restart.

**Cause.** A failed punch was ignored, and only the host's free bytes counted as room.

**Fix.** The server tries a punch at its start. If there are none it uses the file like a device, whose capacity is what the file has taken and the host has free.

**Test.** `block`: `TestAFileWithoutHolesIsFilledAgainAndNeverOverfilled`. Case: `room-returns-without-holes`.

**Cost.** Such a file keeps a device's reserves, and needs compaction as a device does.
