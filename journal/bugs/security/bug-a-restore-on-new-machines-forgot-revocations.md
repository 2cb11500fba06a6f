# A restore on new machines forgot later revocations, in silence

**Found by** reading the code.

**How it showed.** Run away from the authority, for servers that had lost `joined/`, it exited with 0. Credentials that had been revoked after the backup were good again.

**Cause.** Only the notes beside the authority then have those revocations, and the command passed on whatever notes it found, or none.

**Fix.** It refuses, unless the authority is there and every note has been passed on, or `--forget-revocations` is given. That is a refusal and no cure. If the authority's notes come from the backup too, nothing that is left knows of a later revocation.

**Test.** `TestARestoreOnNewMachinesNeedsTheAuthoritysNotes`.

**Cost.** Such a restore can no longer be run just anywhere.
