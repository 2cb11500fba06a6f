# A drained metadata server was said to be catching up

**Found by** an independent test of the operator's tools.

**How it showed.** A server was drained and stopped. It stayed in `catching_up`, which every runbook waits to see empty.

**Cause.** `status` listed every metadata server that was down and not lost, and a draining one is never marked lost.

**Fix.** One that is draining, and is known to be no partition's replica, is not listed.

**Test.** `cmd/paddock`: `TestADrainedMetadataServerThatIsDownIsNotCatchingUp`. Case: `drained-server-is-not-catching-up`.

**Cost.** None.
