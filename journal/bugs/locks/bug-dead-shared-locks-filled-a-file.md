# The shared locks of dead mounts filled a file

## Found by

An independent test of locks.

## How it showed

After eight crashes of a node with 512 readers of one input, `flock` gave `ENOLCK` though nobody held a lock (`cases/locks/dead-locks-go`).

## Cause

A fenced epoch's lock was dropped only when it conflicted with a new one, yet it counted towards the limit of 4,096.

## Fix

Taking any lock on a file drops the locks of every epoch whose fence is recorded. On a file that nobody locks again they stay, and count for nothing, until it is deleted.

## Test

`TestSharedLocksGoWithTheirEpoch`.

## Cost

Taking a lock reads one more key for each epoch that holds one on the file.
