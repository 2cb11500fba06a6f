# A drain beside a dead server stopped all writes

## Found by

An independent test of the operator's tools.

## How it showed

One of three block servers was dead, and its copies had been rebuilt. A drain of another was accepted and could never end.
Writes waited and failed, and `status` did not say why (`cases/blocks/drain-leaves-room-to-write`).

## Cause

The check counted every server that was meant to be active, even if it was down or full.

## Fix

A server that is up may be taken out of service only if enough domains are left that are up and have room. One that is down can still be removed.
`status` says when too few domains can be written.

## Test

`TestADrainThatWouldStopAllWritesIsRefused` in `internal/arena`, and `TestStatusNamesAFailureDomainThatIsReliedOn` in `cmd/paddock`.

## Cost

An order to drain or remove first probes every server, which takes a second at most, or four if it is refused.
