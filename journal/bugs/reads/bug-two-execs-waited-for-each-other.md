# Two execs waited for each other

## Found by

An independent test of the mount under Linux 6.1.

## How it showed

Two processes had written to the same two logs, and called `execve` at once. Neither ever got through it.

## Cause

A close waits for the file's last write call to end, which the mount reads in the writer's `/proc/PID/io`. That reading blocks during `execve`, and Linux 6.1 closes files in that time. So each one's close waited for the other's `execve`.

## Fix

Nobody waits more than 250 ms for such a reading. Then a visitor [takes the file's lock](../writes/bug-the-end-of-a-call-was-guessed.md), which shows the end of the call just as exactly (`unlessStuck` in `mount/calls.go`). Nothing is concluded from the silence.

## Test

`TestAWriterThatIsStuckInExecveHoldsUpNobody`, and `cases/reads/execs-do-not-deadlock` under Linux 6.1.

## Cost

A goroutine for each look at a call that a publication is waiting for.
