# A renumbering was told only once

**Found by** an independent test of the fixes for growth, renumbering and notes.

**How it showed.** An added metadata server stayed down at its old address if it started after a restore on new addresses, or if that restore was killed. A founder that took an added server's old address never caught up.

**Cause.** A server's new address lived only in its roster. A refill or a restore replaced that before anybody had heard. A founder whose address the roster gave to another server was skipped, and nothing tried again.

**Fix.** A server goes on saying where it is. It keeps its own entry in a file outside its databases, and tells the founders each second while it has no roster. A restore asks the founders whom they have heard of. A founder that runs at a shared address announces that, as an added server does.

**Test.** `TestFoundersMayTakeTheOldAddressesOfAddedServers`, `TestAnAddedServerThatMissedARestoreStillTellsOfItsNewAddress`, and the cases `late-added-server-follows-a-restore-on-new-addresses`, `restore-on-new-addresses-outlasts-a-crash` and `founder-takes-an-added-servers-old-address`.

**Cost.** Format and protocol: the file `store/renumbered`, and a field in a server's answer to a restore.
