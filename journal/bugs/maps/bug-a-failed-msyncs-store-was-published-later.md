# A failed msync's store was published later

**Found by** an independent test of the mount, once, on a full disk. Its record was not kept. A reading of the code gave three ways, and each then showed at the first try, with an outage in place of the full disk.

**How it showed.** A file's draft has failed, and the file is opened and mapped again on that node.

| | What happens | Cause |
|---|---|---|
| 1 | A store through the old map fails its `msync`, and is published 2 s later, over what another node has written since. | The kernel writes back all maps through the handle that was mapped last. So the store is in the new draft, and the error is the old one's. |
| 2 | A store that was refused is published with a later store to its page. | Here the old handle was mapped last. The page kept the refused bytes, and they passed for the file's own. |
| 3 | The new map's first `msync` fails, and its store is published 2 s later. | The kernel has kept the error of a refused page. It writes the pages back, returns that error, and sends no FSYNC. |

**Fix.** For 1, a sync or close of a failed handle first publishes the stores in the later draft (`outlastStores` in `client/mappings.go`). For 2, a refusal beside a later draft makes the pages stale.

**What is left** is 3 (`cases/maps/failed-msync-takes-no-effect-later-in-a-rerun`). The mount cannot tell that write-back from any other, and never hears of the `msync`.
It could take the kernel's error at the open, as it does the one for `close`, but a page that a failed draft refuses is in no other record, so a later `sync FILE` would then report false success.
The other way is to refuse no page, and report every loss from the mount. That changes every error of a map, and was not tried. The program's `close` does publish the store.

**Test.** `TestAFailedHandleLeavesNoStoresToBePublishedLater`, `TestARefusedStoreIsNotPublishedWithALaterOne`, and `cases/maps/failed-msync-takes-no-effect-later`.

**Cost.** Such a sync or close waits for one publication before it fails.
