# `safe_to_stop` counted witnesses that were beyond reach

**Found by** a tester, with `safe-to-stop-counts-only-witnesses-within-reach`.

**How it showed.** A firewall kept two metadata servers of three from calling the block servers. `status` called the third safe to stop, and without it nobody was elected.

**Cause.** The margin had one list of block servers that were up, for all voters. The two reached them only by detours through the third.

**Fix.** Each server's status names the block witnesses to which its connection is a detour. Those count only while another server remains that names no detour to them. The same rule lowers `metadata_failures`.

**Rejected.** To count only witnesses with a direct connection would have called servers needed after every restart of a block server, and where one detour does no harm.

**A sibling.** Another tester ran the new `status` beside two fixed sets of level 1, with `safe-to-stop-holds-beside-servers-of-level-1`. It named a block server whose stop ended all changes.
A server of level 1 is given the worst seats that it may have. By those it could not attest already, so no further loss seemed to affect it. A server that awaits no witness now counts as attesting. `TestNoWitnessIsSafeToStopBesideServersWhoseSeatsCanOnlyBeGuessed` shows that.

**Another.** Five servers attest without any block server, so the only one with a route was still called safe, and no save worked without it: `safe-to-stop-keeps-a-route-to-the-block-servers`. The last direct route to a block witness is now needed in any case (`TestTheLastRouteToABlockServerIsNeededThoughNoWitnessIs`).

**What is left.** Only the routes to block servers that are witnesses are known, and `metadata_failures` counts them only as witnesses. For the few seconds between the loss of a route and the finding of a detour, the witness still counts. A server of level 1 names no detours.

**Tests.** `TestTheMarginCountsAWitnessOnlyWhileSomeServerHasARouteToIt`, and the tests of detours in `wire`.
