# A mount believed servers that had gone back

**Found by** working on [the loss that no disk knows of](bug-all-witnesses-went-back.md).

**How it showed.** Every server was put back to a snapshot while a mount ran on. The mount said that its confirmed files did not exist, and wrote under a lock that
another node could take. Nothing was logged (`cases/store/running-mount-notices-old-disks`).

**Cause.** An epoch from before the snapshot was still live in it, and nothing compared what the mount had seen with what the servers had.

**Fix.** A mount keeps [the recorded marks](../backup/bug-one-restored-server-did-not-show-an-abandoned-history.md), and shows them to each metadata server that it connects to, before any other call
(`witness/bystander.go`). A restore needs a restart, and so a new connection. If one of the marks was skipped, the server logs the loss, and the mount refuses every call until it is mounted again.
A fence would not have done: a held mount still reads, and its caches go by versions of files that are given out again. The servers carry on, since the operator may have meant it.
A mount also waits for the right disks if the servers are of another founding.

**Not covered.** A history of less than about three seconds after a snapshot of running servers, and a start that was vouched for.

**Test.** `sim`: `TestAMountThatRanThroughARestoreOfEveryServerRefusesEveryCall`.

**Cost.** One small call from each mount every 2 s, and a round trip at each later connection to a metadata server. An older server does not know the call, which is passed over.
A mount that is left running through a restore must be mounted again, where before it seemed to work.
