# Many epochs broke `fence` and `status`

**Found by** an independent test of the protocol.

**How it showed.** A read-only credential joined 16,500 times under long names. For hours after it was revoked, `paddock fence` failed with `message too long`, and `status` said that partition 0 had no leader.

**Cause.** Both need the list of epochs, which had every remembered one in one message. Old ones were forgotten at only 1,000 in 15 minutes.

**Fix.** The list leaves out the oldest fenced epochs beyond 8 MiB, but never a held one. One credential's unfenced epochs may take 2 MiB of it. Forgetting goes on until none is left.

**Test.** `lease`: `TestFencedEpochsCrowdNoLiveOneOutOfTheList`, `TestOneCredentialCannotFillTheListWithLiveEpochs`. Case: `many-epochs-bar-no-fence`.

**Cost.** One credential serves about 20,000 mounts at most. Eight hostile ones together could still overfill the list, until they are revoked.
