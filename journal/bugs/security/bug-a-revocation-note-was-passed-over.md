# A note of a revocation was passed over in silence

**Found by** an independent test of [the notes of revocations](bug-a-restore-forgot-revocations.md).

**How it showed.** After a restore a revoked credential mounted, and no server logged anything, if the note was cut short or the cluster's directory had brackets in its name.

**Cause.** A note that could not be read counted as one that revokes nothing. The notes were found by a glob, which took the directory's name for a pattern.

**Fix.** A server lists the directory, and warns of each note that it cannot read (`cmd/paddock/credential_notes.go`). `credential list` had the same glob.

**Not covered.** A damaged note cannot be checked against the authority, so it still revokes nothing (`damaged-revocation-note-still-revokes`). Revoke that name again.

**Test.** `cmd/paddock`: `TestANoteOfARevocationThatCannotBeReadIsReported`. Cases: `damaged-revocation-note-is-reported`, `revocation-outlasts-a-restore-in-brackets`.

**Cost.** None.
