# Nothing went round one bad route

**Found by** independent tests of the store and of the block servers.

**How it showed.** A mount that could not reach one metadata server got `EIO` from its partitions, and was fenced if it held a lock.
A leader that could not reach some block servers took them for dead. A drain never ended if the new copy's server could not reach a source.

**Cause.** Every connection was direct. A server that all others can reach is not replaced, so the caller waited for the route.

**Fix.** After a second of failing to connect, a node asks metadata servers to carry its connection (`wire/detour.go`, `credential/detour.go`).
It is TLS inside TLS, so credentials, revocations, fences and receipts see an ordinary connection, and no call had to change.

Passing on single calls was rejected, since the middle server would have to vouch for the caller in every handler.
So was moving the lead: two mounts with different bad routes would pull it back and forth, and one mount could unsettle the farm.

**Test.** `wire`: `TestCallsGoRoundABadRouteForAsLongAsItLasts`, `TestCallsGoRoundARouteThatRefuses`. `credential`: `detour_test.go`. `client`: `TestAMountGoesRoundABadRouteToTheLeader`.
Cases: `calls-pass-one-unreachable-server`, `one-unreachable-server-fences-no-locker`, `reachable-block-servers-count-as-up`, `drain-passes-a-bad-route`.

**Cost.** One more name in a handshake, which an older server answers by hanging up. A node that keeps calling a dead server makes up to three handshakes with the others every 3 s.
Calls wait for about 5 s when a route goes silent, so a lease shorter than about 6 s still ends for a mount that holds locks. The return to the direct route breaks the connection once.
Mounts make no detour to block servers, and nobody makes one to an address that `--connect-to` names. The torture routes every link with that flag, and `sim` has no TLS, so neither makes detours.
