# `up` started nothing beside an added server

## Found by

An independent test of the operator's tools.

## How it showed

With a fourth metadata server running as the runbook says, `up` answered "is already up", though a block server was dead (`up-starts-what-is-missing`).

## Cause

Any pidfile that the description did not name was taken for a mount that was no longer wanted.

## Fix

A server marks the lock beside its pidfile. `up` leaves it alone, and `down` stops it after the mounts.

## Test

`TestUpStartsWhatIsMissingBesideAnAddedServer` in `cmd/paddock`.

## Cost

None. A server that an older release started is still taken for a mount.
