# A restarted server seemed well before its log was checked

## Found by

`TestDamagedReplicaIsRebuiltFromTheOthers`, which failed about once in 25 runs.

## How it showed

A metadata server came back without the end of its log, and was not listed as catching up. Another was then stopped, and the partitions had no majority until it returned.

## Cause

The loss was too recent for the witnesses, so only a leader's next heartbeat could show it, up to half a second later. The status did not wait for that.

## Fix

A server counts itself as catching up until a leader's heartbeat has checked each of its replicas.

## Test

`TestACopyThatTheWitnessesMissIsCatchingUpUntilItHasBeenReplaced` in `store`.

## Cost

"All is well" comes up to half a second later after a restart.
