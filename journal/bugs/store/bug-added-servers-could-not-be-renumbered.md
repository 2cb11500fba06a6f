# Added metadata servers could not be renumbered

**Found by** an independent test of the operator's tools.

**How it showed.** Three founders and two added servers got new addresses. Partitions with two of their three replicas on the added ones never had a leader again, so those could not be drained. A backup that was put on new machines could not be restored unless founders were most of its holders.

**Cause.** An added server's address was only in the roster, and only a leader could change that.

**Fix.** An added server that finds the founders moved takes its `--addr`, and counts the change in its entry. Servers pass such entries on, and the greater count wins, whatever the roster's version. `restore` asks at those addresses.

A new `--addr` alone is not believed: a copy of a disk that was started elsewhere would take the running server's place. A list in `cluster.json`, or an option of `restore`, would have left the operator to repeat what each server knows.

**Test.** `store`: `TestAddedServersAreRenumberedWithTheFounders`; `cases/store/grown-cluster-can-be-renumbered` and `cases/backup/grown-cluster-restores-on-new-addresses`.

**Cost.** One more field in the stored roster, and one in the messages between servers.
