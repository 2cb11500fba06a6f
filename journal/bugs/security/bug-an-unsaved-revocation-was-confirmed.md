# A revocation that was not saved was confirmed

**Found by** an independent test of credentials, by reading.

**How it showed.** A server with a full disk failed the first `revoke`, and confirmed the second. A restart would have forgotten it.

**Cause.** The second time it was no news, so nothing was saved.

**Fix.** A server that is told of revocations confirms only once all that it knows is saved.

**Test.** `TestARevocationIsNotConfirmedUntilItIsSaved`.

**Cost.** None.
