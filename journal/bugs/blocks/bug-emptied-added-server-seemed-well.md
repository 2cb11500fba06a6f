# An added server with an empty disk seemed well

## Found by

An independent test of the operator's tools.

## How it showed

For a third of a second after an added metadata server started on an empty disk, `status` said "All is well". A script went on to the next disk, and partitions lost their majority.

## Cause

`status` takes a server's health from that server. An empty disk knows only the founders, so the answer had no row for the server, and no row was read as no trouble.
The other servers still went by its last process's report.

## Fix

A server counts as catching up if its own answer lacks it, or if it has yet to hear from its witnesses.

## Test

`TestAServerThatCannotSpeakForItselfIsCatchingUp` in `cmd/paddock`, and the case `emptied-added-server-is-catching-up`.

## Cost

None.
