# A late server gave every writer ENOSPC beside a reservation

**Found by** a tester.

**How it showed.** Six nearly empty servers kept room for a large reservation, and all restarted. While one was 10 s late, files of 20 KB got `ENOSPC`.

**Cause.** Without the late server the reservation did not fit, so the others kept all their room. The leader then found too few domains with room, and called that final.

**Fix.** Before it says `ENOSPC`, the leader makes the plan of kept room as it will be once the absent servers are back. If that leaves room, the writer waits. A server that this leader has never heard from is taken to have enough.

**Test.** `arena`: `TestWritersWaitWhileRoomIsKeptInThePlaceOfALateServer`. Case: `late-server-gives-no-enospc-beside-a-reservation`.
