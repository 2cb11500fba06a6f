# An on-access scanner stalls recalls

**Found by** a tester, a model, at `b081fdbd`.

**How it showed.** Another node's write waited for the whole patience. On Linux 6.1 an append to an open log gave `EIO`.

**Cause,** from reading. The mount's own open of the file waits for the scanner, whose read waits for the recall.

**It is open,** and no fix has been tried. None is known yet.

**Test.** `virus-scanner-stalls-no-recall` and `virus-scanner-fails-no-append`.
