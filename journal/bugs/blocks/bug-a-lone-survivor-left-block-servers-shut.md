# A lone survivor left block servers shut

**Found by** an independent test of the operator's tools. The first fix was broken by another.

**How it shows.** Block servers that restart admit nobody while only one of several metadata servers runs, even after its salvage. A second server on an empty directory, as the runbook has it, opens them.

**Cause.** A block server that starts [waits for two servers](../security/bug-a-wait-made-one-servers-word-enough.md) to say what is revoked. The survivor's own word that it is alone would let a revoked server in again.

**Tried.** `paddock meta salvage` named the survivor to each block server, under the administrator's credential (`1760684`). But a shut server judges that credential by its own stale list, so a revoked
administrator could open it. That is worse than a wait which an operator can end.

**Fix.** The command calls each block server with the authority's own certificate, and names the survivor in the handshake (`net/credential/survivor.go`). TLS signs the server's fresh random bytes, so nothing can be replayed.
A signed statement would have needed a nonce, and so a call that a shut server answers. The name goes with an address, since a revoked credential may have the same name.

**Cost.** It needs the authority's key, and a block server that restarts later waits for a second server again.

**Tests.** `TestOnlyTheAuthorityCanMakeOneServersWordEnough`. Cases: `lone-survivor-opens-block-servers`, `revoked-administrator-opens-no-block-server`.
