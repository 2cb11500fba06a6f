# A restore filled the metadata disks

**Found by** an independent test of the operator's tools.

**How it showed.** A backup of 117 MiB of state was put back on the disks of 370 MiB that it came from. `restore` ran out of room, and the servers could not start for a second try.

**Cause.** The copy's databases were kept in `store/damaged`, beside the backup's part and the state that is made from it.

**Fix.** They are deleted. The part has been read through by then, and a repeated restore needs nothing else.

**Test.** `cases/backup/restore-fills-no-metadata-disk`.

**Cost.** A restore to a backup leaves no trace of the metadata that the disks had after it began.
