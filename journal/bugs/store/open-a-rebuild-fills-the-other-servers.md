# Without sets, the rebuild of a lost server fills the others

**Found by** a tester, a model, at `b081fdbd`.

**How it showed.** One of four servers died, with disks two thirds full. After `--rebuild-after`, creates gave `ENOSPC`.

**Cause,** from reading. `setLost` asks `OverfilledBy` only if there are sets. A drain never asks.

**It is open,** and no fix has been tried. Choose only servers with room, refuse a drain that has nowhere to go, and have `status` say that a rebuild waits.

**Test.** `lost-server-fills-no-other-disks`.
