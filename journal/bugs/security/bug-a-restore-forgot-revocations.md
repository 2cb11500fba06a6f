# A restore forgot revocations, and so did a renewal

**Found by** a lead from an independent test of the operator's tools, and the second half by that test itself.

**How it showed.** A credential was revoked, and every server was put back to an earlier backup. The credential mounted again, and no document warned of that.
And if a name had been revoked while the administrator's clock was fast, `renew` wrote a credential that was refused.

**Cause.** Only the servers' data directories kept a revocation. Nothing beside the authority did.

**Fix.** `revoke` leaves the signed revocation in `credentials/NAME.revoked`. A server takes up such notes when it starts, and `renew` dates a credential after its name's.

**Not covered.** On separate hosts the operator has to copy the notes to a restored server, as [the manual](../../../docs/security.md#issuing-renewing-and-revoking) now says: nothing on those hosts can know.

**Test.** `cmd/paddock`: `TestARevocationOutlastsEveryServersCopyOfIt`, `TestARenewalFollowsARevocationByAClockThatWasAhead`. Cases: `revocation-outlasts-a-restore`, `renewal-works-after-a-fast-revocation`.
Three tests and a case in which a server must hear of a revocation from the others now remove the note.

**Cost.** One small file for each revoked name, which an older release ignores.
