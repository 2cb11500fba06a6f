# `revoke` ended nothing if the clock had gone back

**Found by** an independent test of the operator's tools, by reading.

**How it showed.** In a test, a revocation that was dated before the credential's issue left it working. The command would have said "Revoked".

**Cause.** A revocation ends what was issued before a time, and that was the present one.

**Fix.** The time is never before the issue of the name's newest credential.

**Test.** `credential`: `TestACredentialIsRevokedThoughTheClockHasGoneBack`.

**Cost.** A renewal that was made while the clock was still behind was refused too, [until it came to follow the last](bug-a-renewal-was-dated-before-the-last-credential.md).
