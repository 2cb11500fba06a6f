# A lost metadata server that returned on a full disk was given a share

**Found by** an independent test of the servers.

**How it showed.** Most creates got `ENOSPC`, though three servers with room had held everything.

**Cause.** Room was asked for only when a server was marked lost, and not when it came back.

**Fix.** It stays lost until it has had room for the grace, and `meta add` refuses to put it back. A server that has never been listed reports no room, so it can still be added on a full disk.

**Test.** `store`: `TestALostServerThatReturnsFullIsGivenNoShareUntilItHasRoom`. Case: `full-spare-server-stops-nobody`.

**Cost.** None.
