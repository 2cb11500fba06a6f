# A refused create over NFS emptied the file

**Found by** an independent test of gateways.

**How it showed.** Any user of NFS 3 could empty any file that she could look up, by a create with a size of 0. She got `EACCES`.

**Cause.** NFS-Ganesha 4.3 opens the file as root with `O_RDWR|O_TRUNC`, and judges its client afterwards. An export of ext4 does the same.

**Fix.** The mount refuses such an open unless the same thread has just examined the file, as it does for NFS 4, or the file is empty or writable by all.
The server would try again as the user after `ENOENT`, but by reading, it turns every `ENOENT` from the open into `ESTALE` first.

**Test.** `nfs-refused-create-truncates-nothing`, `nfs-owner-empties-a-file-by-a-create`.

**Cost.** An owner's create over an old file gives `ESTALE` too, from a client of NFS 3 that does not look the name up first.
