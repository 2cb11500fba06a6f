# A backup that was tried beside its original destroyed the original's files

**Found by** an independent test of the operator's tools.

**How it showed.** A snapshot of all servers was started with every address in its `cluster.json` changed. The live filesystem lost 100 of 100
files that it had confirmed since, under "All is well". If a metadata server had ever been added, the copy's block servers also displaced the live ones.

**Cause.** Addresses are stored in the filesystem, and the copy has the same credentials. So its leader commanded the original's block servers, and
swept from them all that its own files lacked.

**Fix.** When a server calls another, it sends digests of the addresses in its `cluster.json`. It is refused if the other's has none of them.
We did not ask for equal lists, since they differ while servers are added or moved. Mounts and commands are not held to this, since they may
know the servers by other names.

A second test found that a backup from an older release kept the original's addresses, and led the trial's mount there. Such a roster now moves too, if every address has changed.

**Test.** `store/host`: `TestARosterThatAnOlderReleaseSavedMovesOnlyIfEveryAddressHasChanged`. `credential`: `TestAServerOfACopyWithOtherAddressesIsRefused`. Cases: `trial-restore-spares-the-original`, `trial-restore-keeps-to-itself`.

**Cost.** The digests travel in the TLS handshake, as `site1:`, which older servers ignore. A cluster cannot change every one of its addresses without restarting its servers on the way.
