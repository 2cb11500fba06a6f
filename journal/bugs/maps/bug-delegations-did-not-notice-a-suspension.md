# Delegations did not notice a suspension

**Found by** a review, by a model. It was read, and never run.

**How it would show.** A workstation sleeps with a file mapped, is fenced, and wakes before its network does. The map shows old bytes for up to three quarters of a lease.

**Cause.** Delegations, the lease's end and the guard went by `CLOCK_MONOTONIC`, which stands still during a suspension.

**Fix.** They go by package `boottime`, and the guard sleeps on a timer of `CLOCK_BOOTTIME`. The package asks the kernel only when the date has jumped against the steady clock, so it costs no system call, and follows virtual time.

**Test.** `boottime`: `TestASuspensionCountsAndANewDateDoesNot`. No machine was suspended.

**Still open.** The kernel's own timeouts, of names and attributes, stand still for up to 2 s.
