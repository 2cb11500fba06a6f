# A cluster on one loopback address was never called well

**Found by** a run of all the cases.

**How it showed.** After `founders-can-change-address` had moved every server to `127.0.0.2`, `status` said for good that there were too few hosts.

**Cause.** A server's failure domain had become its host, except at `127.0.0.1`.

**Fix.** `status` does not complain of a cluster that lies wholly on one loopback address.

**Test.** `cmd/paddock`: `TestAClusterOnOneLoopbackAddressIsNotToldThatItHasOneHost`, and that case.

**Cost.** None.
