# A running mount did not notice a restore

**Found by** `running-mount-notices-old-disks` and its variant with a fast clock. They failed in three runs of four, at `b2a424cb` and `f3c88712`. No release had the bug.

**How it showed.** Just after a restore, a mount that had run through it said that its confirmed files did not exist. It refused every call only at its next poll, up to 2 s later.

**Cause.** A mount confronts each server that it connects to with the marks that it has seen. It took `ErrBusy` to mean that a block server had the address, since an unknown method gave that.
In this release a restored server also gives `ErrBusy` until it knows what has been revoked. So the mount kept that connection unjudged, and used it once the server admitted callers. `route.IsOurs` made the same guess about the servers of a backup's trial.

**Fix.** An unknown method gives `ErrNotServed`, which still counts as `ErrBusy`. Any other refusal ends the connection.

**Test.** `TestAServerThatRefusesCallersForNowIsNotTakenForABlockServer`. The two cases and their undeclared variant then held in nine runs of nine.

**Cost.** Protocol: one more code.
