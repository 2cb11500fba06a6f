# A backup waited for a hung disk

**Found by** an independent test of backups.

**How it showed.** One metadata disk of three hung during its save, and `begin` never returned.

**Cause.** It waited for as long as any server said that it was saving.

**Fix.** A server whose files have not grown for 10 s is left out.

**Test.** `backup-begins-beside-a-hung-disk`.

**Cost.** None.
