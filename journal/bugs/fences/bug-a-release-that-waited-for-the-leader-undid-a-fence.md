# A release that waited for the leader undid a fence

**Found by** an independent test of the core.

**How it showed.** `paddock release` was run on a host that could not reach partition 0's leader. Five seconds later a scheduler fenced the node again and reran its task.
The route mended, the mount rejoined, and it replaced the rerun's frame (`cases/fences/fence-outlasts-a-release-that-waits-for-the-servers`).

**Cause.** The command [dated itself by its first listing](bug-a-waiting-release-undid-a-fence.md), and that call waits for the leader too. Every fence until its answer counted as earlier.

**Fix.** The command asks for the age of each held mount's last fence, and compares it with its own, [as a rejoin does](bug-a-waiting-rejoin-undid-a-fence.md).
`Leave` tells that already, and changes nothing for an epoch that is fenced. The first listing still counts, since it needs no clock.

**Test.** `cmd/paddock`: `TestAFenceOverrulesAReleaseThatHasYetToReachTheLeader`.

**Cost.** One more call for each mount that is released, and no change of protocol.
With a leader that gives no ages, the bug remains.
