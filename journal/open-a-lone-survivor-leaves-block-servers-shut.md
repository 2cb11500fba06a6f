# A lone survivor leaves block servers shut

**Open.** A fix was tried, and undone.

**Found by** an independent test of the operator's tools. The fix was broken by another.

**How it shows.** Block servers that restart admit nobody while only one of several metadata servers runs, even after its salvage. A second server on an empty directory, as the runbook has it, opens them.

**Cause.** A block server that starts [waits for two servers](bug-a-wait-made-one-servers-word-enough.md) to say what is revoked. The survivor's own word that it is alone would let a revoked server in again.

**Tried.** `paddock meta salvage` named the survivor to each block server, under the administrator's credential (`1760684`). But a shut server judges that credential by its own stale list, so a revoked
administrator could open it. That is worse than a wait which an operator can end. A naming that the authority signs might do, and was not tried.

**Tests.** The case `lone-survivor-opens-block-servers` fails. `revoked-administrator-opens-no-block-server` failed with that fix, and holds without it.
