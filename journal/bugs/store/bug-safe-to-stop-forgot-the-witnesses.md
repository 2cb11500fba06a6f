# `safe_to_stop` forgot the witnesses

**Found by** a tester, a model, on real processes at `b081fdbd`.

**How it showed.** With three of five block servers drained and stopped, `status` called any server safe to stop. Without the leader of partition 0 no other was elected, and reads gave `EIO`. With one metadata server down, it called a block server safe that every commit needed.

**Cause.** The margin counted replicas and copies. But every vote, and every commit by a bare majority, must also be attested.

**Fix.** The rule of attestation is one method, `witness.Seats.Outlast`, which both the recorder and the margin use. Each server's status has its present seats. `host.Views.Margin` counts a voter only if it is current and could attest without the server in question. `metadata_failures` and `data_failures` are lowered by the same rule.
A server of level 1 names no seats, so it is taken to have the fewest that it could, held by the servers that are down.

**Siblings.**

- Two servers that answered `status` but not each other both counted. One of them now does not, and `status` names the pair.
- A learner raises the majority when it is promoted. So a server that is catching up is needed while any partition has no voter to spare. A rebuild that begins between the `status` and the stop is not covered.

**What we got wrong.** A voter that was catching up in one partition did not count in another, so nothing seemed to depend on its witnesses. One schedule in 500 showed that.

**Tests.** `TestTheMarginCountsOnlyServersThatHaveCaughtUpAndCanAttest`, `safe-to-stop-counts-the-witnesses`, and the simulation's mix `margins`, which stops whatever is called safe until nothing is.

Another tester [cut two servers of three from the block servers](bug-safe-to-stop-counted-witnesses-beyond-reach.md).
