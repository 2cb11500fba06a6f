# A caller that is not seen outlasts SIGKILL

## Found by

An independent test of the mount.

## How it showed

On a mount in its own PID namespace, a killed process stayed in a call that waited for stopped servers until `--patience` ran out.

## Cause

The kernel sends one `INTERRUPT`, for any signal at all, and does not say which. The mount reads that in `/proc`, which does not show these callers.

## Fix

None. We tried ending such a call at any interrupt. The killed process ended in 0.1 s. But in an outage of 4 s, a shell's `[ -e FILE ]` then said that a file was missing, because a child of the shell had exited.
A wrong answer is worse than a bounded wait, so it was not kept. Run the mount in the host's PID namespace.

## Test

`cases/sigkill-ends-a-call-own-pid-ns`, which is expected to fail.

## Cost

None.
