# A backup that copies the block servers in turn can lack moved files

**Open.** Found by an independent test of the operator's tools. Case: `backup-of-block-servers-in-turn-keeps-old-files`.

**How it shows.** Of six block servers two are copied, compaction runs, and the other four are copied. After the restore and a repair, files that nobody had changed give `EIO`.

**Cause.** Their pieces moved from servers that were copied late, where they were then discarded, to servers that had been copied already. No disk of the backup has the bytes.
A drain, a rebuild or a rebalance can do the same.

**Why it is open.** No repair can help, and the servers cannot see that their disks are being copied.

- [Finding the originals](bug-a-backup-of-block-servers-lacked-moved-files.md) saves a piece if any copy of its old arena is from before the move. The case still fails with it.
- Keeping originals for a while helps only if that outlasts the backup, which takes hours or days. Compaction would free nothing for as long, and a full device depends on it.
- A switch that holds compaction and moves for the length of a backup would work. It is a new command, and was not built. `scrub --pause` cannot stand in, since it promises that space still comes back.

The manual now says that the block servers' disks must be of one moment. It also says that each copy must be a snapshot: the same test found that an `rsync` of busy metadata servers
gives stores that do not open, since their manifests name tables that were made after the directory was listed.
