# A killed mapper and a writer waited for each other

**Found by** an independent test of [the fix for killed mappers](bug-a-killed-mapper-made-no-close.md), which caused it.

**How it showed.** No server failed. A task mapped a file, closed it, stored, and was killed while a neighbour was in a long `pwrite` to the same pages. Both hung for the whole patience, and neither could be killed.

**Cause.** The task's write-back was not answered until its stores were published. A publication waits for the end of the open call, and that call was waiting in the kernel for the write-back.

**Fix.** A write-back waits for no call. If one is open it is answered at once, and the stores are published after that call (`AwaitStores` in `client/leftovers.go`). The same goes for a task that exits by itself.

**Test.** `TestStoresAreNotAwaitedBehindAnOpenCall`, and `cases/killed-mapper-holds-up-no-writer`.

**Cost.** A task that ends during a neighbour's write can end before its stores are published, so they can land on a rerun that is quicker than that.
