# A release of all mounts passes over some, or counts one twice

**Found by** independent tests of `paddock release`.

**How it shows.** Four mounts are held, and partition 0's leader is paused. `release --all` can let in only some, or none, and exit with 0 (`release-of-all-outlasts-a-paused-leader`). It is a race.
With no fault, a release soon after an earlier one says that three of two mounts have rejoined (`release-counts-each-mount-once`).

Once, on an overloaded machine and with no pause, a release soon after an earlier one counted four of four, and one of them then gave `EROFS`.
An old epoch may have been counted in that mount's place, or it may have lost its lease again. We do not know.

**Cause.** Inferred from the code. `heldMounts` (`cmd/paddock/rejoin.go`) waits 1.5 s and then takes one listing. A new leader knows only of the held mounts that have called it since.
The count is of the epochs that are listed as held, not of mounts, and an earlier epoch of a mount can be among them.

**Tried.** No fix has been tried.
