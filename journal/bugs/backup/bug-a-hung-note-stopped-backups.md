# A hung note stopped backups

**Found by** an independent test of the fixes for growth, renumbering and notes.

**How it showed.** While the storage of one server's note hung, `backup begin` failed, and `status` said that all was well.

**Cause.** The server offered its part, and then waited without limit to note the seal.

**Fix.** A server whose note has hung for 5 s tells backups so, and they treat it as down. `status` names it.

**Test.** `TestNotesThatHangStopNoChange` and `backup-begins-beside-a-hung-note`.

**Cost.** Such a backup has one copy fewer of the metadata. Protocol: a field in a server's status.
