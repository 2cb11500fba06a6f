# Recalls and the kernel waited for each other

**Found by** an independent test of maps, logs and Linux 6.1.

**How it showed.** With no fault, calls hung for two minutes and gave `EIO`. A timer that broke one such wait tore writes.

**Cause.** A recall dropped pages while the kernel held locks for a request that waited for that recall. No order was stated.

**Fix.** `vfs/table.go` states one. A drop yields to a request that holds the inode's lock, such a request stands in for a recall that it awaits, and recalls are bounded. The timer is gone.
`model/locks.pml` has the kernel's locks, and deadlocks without any one of seven safeguards. It showed that a recall must sometimes do without the inode's lock on one node too:
before Linux 6.6 a write can wait for the page of a load that waits for the recall. That costs 2 s, and tears nothing.

**Test.** `client/drain_test.go`, and eleven cases, among them `append-beside-a-follower-is-prompt` and, under Linux 6.1, `chmod-after-a-write-ends`. `many-maps-outlast-a-short-outage` was not run.

**Cost.** Not timed by itself.
