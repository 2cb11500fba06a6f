# `credential revoke` said "Revoked" and revoked nothing

**Found by** an independent test of the operator's tools.

**How it showed.** A stolen credential had been kept aside as `r1-old.pem`. `revoke r1-old` succeeded, and the credential went on deleting files.

**Cause.** The command loaded the file, but signed its argument and not the name inside.

**Fix.** It refuses if the two differ, and gives the name to use.

**Test.** `cmd/paddock`: `TestARevocationByTheNameOfARenamedFileIsRefused`. Case: `revoke-reports-truly`.

**Cost.** None.
