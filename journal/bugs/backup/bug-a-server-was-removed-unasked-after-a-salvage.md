# After a salvage, a block server with the only copies was removed unasked

**Found by** an independent test of the operator's tools.

**How it showed.** Copies had moved to two servers in the time that a salvage lost, and those were down. `block remove` said that they held nothing, and forgot them.

**Cause.** It went by the arenas' records, which were from before the moves.

**Fix.** From a salvage of the control partition until fsck has repaired it, a server that is down is forgotten only by force.

**Test.** `sim`: `TestAServerThatIsDownSinceASalvageIsForgottenOnlyByForce`.

**Cost.** That needs `--force` even for a server that held nothing.
