# A slow holder delayed changes without bound

## Found by

An independent test of the credentials.

## How it showed

A read-only credential held 262,144 keys, and confirmed one reply of 4,096 recalls every 3 s. Another mount's `chmod` of a file that it held still waited after 30 s.

## Cause

A window was extended whenever the recalls that had been sent were confirmed, however many were queued behind them. A change's recall went to the end of that queue.

## Fix

A window is extended only once the holder has confirmed every recall that was queued when it was last extended. So a change waits for two windows at most.

## Test

`TestAHolderMustConfirmAllItsRecallsWithinAWindow` in `grant`, and the case `slow-holder-delays-briefly`.

## Cost

A mount that cannot clear its recalls in 4 s loses its cache of that partition. No format or protocol changed.
