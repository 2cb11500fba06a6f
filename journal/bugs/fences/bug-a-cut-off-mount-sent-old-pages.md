# A cut-off mount sent old pages

**Found by** an independent test of the operator's tools.

**How it showed.** A process kept a file open and sent it with `sendfile`. Its mount was cut off, and another node overwrote the file. Half a minute later `sendfile` still gave the old bytes, while `pread` gave `EIO`.
A mount that had noticed a restore, and refused every call, likewise sent the abandoned history's bytes for good.

**Cause.** Pages were dropped only when a look at the file succeeded, and showed a change.

**Fix.** `mount/cutoff.go`. When no look has succeeded for 4 s, a visitor sheds the file's pages with `POSIX_FADV_DONTNEED`, and does so again for as long as that lasts. On its way it must pass the kernel's check of the root,
which would wait for the servers too, so it is told what the kernel holds. After a restore all pages are dropped. [Dirty pages are now passed over](../maps/bug-an-outage-dropped-a-maps-stores.md).

**What is left.** That advice spares the pages that a map is using (`cases/fences/cut-off-mount-shows-no-old-map`). To drop those would stop every program that runs from the mount in any outage of 4 s, and kill it with `SIGBUS` after the patience.
We chose not to, since a program's text seldom changes. The visitor needs `CAP_DAC_READ_SEARCH`, so a mount that is not root's is as before.

**Test.** `TestAMountThatGetsNoAnswerKeepsOnlyThePagesThatAreMapped`, and `cases/fences/cut-off-mount-sends-no-old-pages`. Only `cases/backup/restored-mount-sends-no-old-pages` shows the restore.

**Cost.** In an outage of over 4 s, `sendfile` waits where it went on from its pages, and so does a map's first touch of a page that had been read ahead. A program that runs from a mount that has noticed a restore gets `SIGBUS`. Shedding also writes back dirty pages, so an outage that outlasts the patience now drops a map's unsynced stores, with `EIO` (`unsynced-store-outlasts-a-long-outage`).
