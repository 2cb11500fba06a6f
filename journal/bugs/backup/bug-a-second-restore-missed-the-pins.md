# A restore that was run again said that data was lost

**Found by** an independent test of backups.

**How it showed.** `restore` was killed once partition 0 had a leader. The second run refused a whole backup, and advised `--accept-loss`.

**Cause.** That leader had had the block servers go back, which lifts their pins.

**Fix.** They go back, and the metadata servers' parts are collected, only once every partition has a leader.

**Test.** Case: `restore-that-is-cut-short-runs-again-at-once`.

**Cost.** A block server that starts late on its copy waits while any partition has no leader.
