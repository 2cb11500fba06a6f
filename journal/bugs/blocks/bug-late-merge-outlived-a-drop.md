# A merge or a mend that was late for a drop left bytes behind

## Found by

A review of an earlier fix.

## How it showed

Only in a test: the bytes stayed on a server that no arena listed, until a scrub found them.

## Cause

The healer looked for unlisted copies only after an election, a restart or a drain.

## Fix

It also does so in a routine pass. We tried having the server remember the drop and refuse late requests, but it then refused rightful ones after a salvage.

## Test

`TestCopyThatALateMergeLeavesBehindIsDropped` in `internal/sim/proof_test.go`.

## Cost

Every server's copies are listed once a minute, or for a hundredth of the time if that is less, but at least once an hour.
