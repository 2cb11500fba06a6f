# A held mount that was cut off showed old maps

**Found by** a tester, a model.

**How it showed.** A fenced node lost its link again. A map there gave the old bytes for 6.5 s after another node's close.

**Cause.** A held mount's pages rest on the cache's grant of the file's record. Nothing ended them with that grant: the check that followed waited three quarters of a lease for an answer.

**Fix.** Such a delegation has an end, which is that of the grant at its last check, or 2 s after that check if there was none. The guard is told of it.

**Tests.** `delegation`: `TestAHeldMountsDelegationEndsWithItsGrant`. Case: `held-mount-that-is-cut-off-shows-no-old-map`.

**Cost.** An election of over 2 s can now cost a held mount its pages.
