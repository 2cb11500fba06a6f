# A server in a crash loop was never rebuilt

## Found by

An independent test of the disks.

## How it showed

A block server's disk refused every write, and a supervisor started it again 3 s after each stop. After 100 s its copies had not been rebuilt, and the loss of their other holder made a file unreadable.

## Cause

The server answered a probe at each start, and each answer began its grace again.

## Fix

The leader counts the runs that end before they have caught up or lasted half the grace. After five in a row, and once the grace has passed, the server counts as down and lost until a run has lasted.

## Test

`TestTheCopiesOfAServerInACrashLoopAreRebuilt` in `arena`, and the case `crash-loop-is-rebuilt`.

## Cost

A server that is cured after such a loop is taken back 30 s later. Meanwhile it is no source for others. A new leader starts the count again. No format or protocol changed.
