# After a salvage from the only metadata server, block servers admitted nobody

**Found by** an independent test of the operator's tools.

**How it showed.** After a power cut one of three metadata servers was left, and was salvaged. No file could be read until a second was started on an empty directory.

**Cause.** A block server that starts [waits for two servers](bug-a-wait-made-one-servers-word-enough.md) to say what is revoked. The survivor's own word that it is alone would let a revoked server in again.

**Fix.** The administrator's is the second word. `paddock meta salvage` names the survivor to each block server, in the handshake, which is all that a shut server takes. That server's list then opens it.
The name is kept on disk for later starts, and forgotten as soon as two servers answer (`credential/survivor.go`).

**Test.** `credential`: `TestOnlyAnAdministratorMakesOneServersWordEnough`. Case: `lone-survivor-opens-block-servers`.

**Cost.** The name travels as `survivor1:`, which an older block server ignores. A salvage can take 6 s longer if servers are silent. A block server that is down at the salvage, or restarts on a raw device, still waits for a second server.
One that has heard no second server since the salvage is opened by the survivor alone, even if that has since been revoked without its knowledge.
