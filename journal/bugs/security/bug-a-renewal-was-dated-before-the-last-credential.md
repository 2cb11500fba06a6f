# A renewal was dated before the last credential

**Found by** an independent test of the operator's tools.

**How it showed.** A credential was issued while the administrator's clock was an hour fast. The clock was set right, and the name renewed and then revoked.
The command said "Revoked", and the first credential still mounted (`cases/security/revocation-outlasts-a-clock-step`).

**Cause.** A revocation goes by the date of the name's newest file, and `renew` had replaced that with an earlier one.

**Fix.** A renewal is dated after the credential that it replaces, whatever the clock says. It so also works after a revocation.

**Not covered.** A name whose file is deleted, and which is then issued afresh while the clock is behind. Nothing is left that has the first date.

**Test.** `credential`: `TestARenewalCountsAsLaterThoughTheClockHasGoneBack`.

**Cost.** None.
