# A reader wasted a slow link

## Found by

An independent test of the block servers.

## How it showed

With 100 Mbit/s for all the block servers, a cold reader got a fraction of it, and the servers sent the same bytes several times.

## Cause

A read was given up after 300 ms and sent to another copy, though it was only queued behind the reader's own read-ahead. Its bytes came all the same, and were thrown away.

## Fix

A late read waits on for as long as its server's replies keep arriving, for eight more such periods at most. The server is still made a suspect, so later reads try the other copies first.

## Test

`TestAReadThatIsQueuedBehindOthersIsNotSentAgain` in `data`, and the case `slow-link-is-used-well`.

## Cost

A read from a server that dies or stalls while it is sending goes to another copy after 0.6 s, not 0.3 s. No format or protocol changed.
