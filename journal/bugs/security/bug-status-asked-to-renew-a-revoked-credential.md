# `status` asked for the renewal of a revoked credential

**Found by** an independent test of the operator's tools.

**How it showed.** A credential of a week was revoked. `status` never again said that all is well, so the manual's wait between two restarts never ended. Its advice would have made a working credential for the revoked name.

**Cause.** `status` warned of every file in `credentials/` that ends within 30 days.

**Fix.** It passes over a file that the name's `.revoked` note covers (`isNotedAsRevoked` in `cmd/paddock/credential_notes.go`). One that is still good is warned of as before, until it is renewed, revoked or deleted.

**Test.** `cmd/paddock`: `TestStatusAsksForTheRenewalOfNoRevokedCredential`. Case: `revoked-credential-holds-up-no-restart`.

**Cost.** None.
