# A dead bystander stalled the rotation of a log

**Found by** an independent test of [the fix for half files](../fences/bug-a-dead-mounts-half-file-replaced-a-good-one.md).

**How it showed.** To move another node's open log over an old one took a lease, if any mount had just died.

**Cause.** The server took a census of all mounts, to hear from one.

**Fix.** It waits for that one alone.

**Test.** `log-rotation-passes-a-dead-bystander`, `dead-bystander-stalls-no-rename`.

**Cost.** A new field in `Census`. The move still waits for the writer's next renewal, about a tenth of a lease.
