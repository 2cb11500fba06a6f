# Absent servers, pinned room and a repack emptied the trash

**Found by** independent tests of the trash and of backups.

**How it showed.** Large block servers started 15 s late, and the trash was given up on disks that were 5% full. So it was when a rack was down, at `backup end`, at `backup begin` beside a tight metadata disk, and in `scrub --repack`.

**Cause.** Eviction went by one reading of what `df` shows. That has no room for a server that is unheard or lost, leaves pinned room out, and counts moved bytes twice.

**Fix.** One account of room (`arena/account.go`) has the usage at present and at best. The trash goes by the best, unless a mount has just been refused room: otherwise a server that never returns would keep the trash from ever giving way.
The shortage must last for four readings, nothing may be pinned, and what compaction has lately moved is taken off (`reclaim/trash_gate.go`). A metadata server must be short for 10 s, with no backup open.

**Test.** `TestAbsentServersAndPinnedRoomAreNotFullDisks`, `TestOnlyALastingShortageThatDeletesWouldEaseCostsTheTrash`. Cases: `trash-outlasts-a-late-block-server`, `trash-outlasts-a-rack-that-is-down`, `trash-outlasts-a-repack`, `backup-end-spares-the-trash`, `backup-begin-spares-a-tight-metadata-disk`.

**Cost.** The trash gives way 3 s later for block servers, and 10 s later for metadata servers. One new call, and one new field in a block server's description.
