# Metadata servers that started on a backup before any block server lost moved files

**Found by** an independent test of the operator's tools.

**How it showed.** The metadata servers were put back to a backup and started while every block server was down. They passed for current, so the salvage was refused.
The files that compaction had moved since gave `EIO`, and their copies were freed as leaks.

**Cause.** A disk was judged only at its start. What the block servers knew was overwritten when they came up, and only a salvage kept orphans and had fsck search them.

**Fix.** A witness that finds one of its recorded marks in a gap keeps that fact, and a block server shows it whenever it describes itself (`witness/rollback.go`).
The filesystem then counts as salvaged, once for each such start: arenas and tokens leap, spares are retired, and orphans wait for `fsck --repair` (`arena/rollback.go`).
That is stored before the leader counts the server as up. A sweep may get there first, so it asks each copy too, and leaves alone one that does not answer.

Treating the disks as old after all was rejected: it would stop a filesystem that was restored on purpose, whenever a block server that was left out came back.

**Not covered.** Block servers that are no witnesses have nothing to show, so a sweep can free moved pieces if only those are up. Nor does a lost history show
if it lasted a second or two, or if the clocks have gone back to before it.

**Test.** `sim`: `TestRepairFindsWhatWasMovedSinceABackupThatStartedBeforeTheBlockServers`. Case: `salvage-from-a-backup-before-the-block-servers`.

**Cost.** A sweep makes one more call to each copy. After a restore that left out a witness, every block server catches up again, and orphans and drains wait for a repair, even if nothing had moved.
There are a new counter, an optional field in the witnesses' ledger, and two fields at the end of `block.Description`. An older release ignores them, and keeps the bug.
