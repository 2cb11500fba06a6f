# A killed mapper took its neighbour's writes with it

**Found by** an independent test of [the fix for killed mappers](bug-a-killed-mapper-made-no-close.md), which caused it.

**How it showed.** No server failed. A task mapped a file, closed it, stored, and was killed. Another process on its node had written elsewhere in the file through `O_WRONLY`,
and another node wrote a third part. The healthy process's write was dropped, and its `close` gave `EIO`, in 9 rounds of 10.

**Cause.** The release of the killed task's handle deserted the draft at once. But a draft is shared by all the file's writers on a mount, and only those with `O_RDWR` counted as neighbours.

**Fix.** The release deserts nothing. It marks the killed task's stores with the file's version, and they alone are left out if another mount has changed the file since (`DisownStores` in `client/leftovers.go`).
That also spares a writer that opens the file just afterwards. The write-back that a killed task makes as it ends had the same mistake, if the servers took over 0.25 s. There an `O_WRONLY` handle now counts as a neighbour.

**Test.** `TestAKilledProcessSparesTheWritesOfANeighbour`, `TestDisownedStoresGiveWayToAnotherMountAlone`, and `cases/killed-mapper-spares-its-neighbours-writes`.

**Cost.** In an outage, a killed mapper beside any writer of its file can outlast `SIGKILL` for the patience.
