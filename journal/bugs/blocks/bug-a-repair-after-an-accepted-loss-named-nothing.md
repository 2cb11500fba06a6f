# The repair after an accepted loss named nothing

**Found by** an independent test of backups.

**How it showed.** After `restore --accept-loss` on copies that were cut short, the repair that it asked for found no problem. Most files gave `EIO`.

**Cause.** A cut copy's journal still claims the bytes, and the restore gave its advice for disks of different moments.

**Fix.** It asks for `--verify-data` too, and its JSON says `lacking`.

**Test.** Case: `repair-after-an-accepted-loss-names-the-files`.

**Cost.** That repair reads all the data.
