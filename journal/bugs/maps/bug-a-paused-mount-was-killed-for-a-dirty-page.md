# A paused mount was killed for one dirty page

**Found by** a review, by a model.

**How it showed.** A program had stored one byte to a map, and the mount was paused for 30 s. Its guard killed it, and every open file on the node gave `ENOTCONN`.

**Cause.** A dirty page goes only once its write-back is answered, and until then a splice can read it. The guard's only way to end a write-back was to end the mount.

**Fix.** The guard answers the write-backs, and keeps their bytes and all other requests for the mount. See [the decision](../../decisions/guard.md#one-pass-and-no-kill).

**Tests.** `mount`: `TestAMountThatIsPausedBeyondItsLeaseLosesItsPagesAndKeepsItsStores`. `fusedev`: `TestTheGuardAnswersWriteBacksAndALoadWaitsForTheirBytes`. Cases: `paused-mount-with-a-dirty-map-lives`, `paused-mount-with-a-synced-writer-lives`, `paused-mount-with-many-writers-lives` and `busy-maps-outlast-long-pauses`.

**Cost.** The file's next sync gives `EIO` even if every store is published. A call that the guard has read cannot be ended by a signal until the mount runs.

**Still open.** A mount that is stopped with the truncation of a dirty file in hand is still killed (`TestAMountThatIsPausedInATruncationLosesItsPages`).
