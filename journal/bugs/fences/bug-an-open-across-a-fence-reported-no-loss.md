# An open that spanned a fence reported no loss

**Found by** a tester, a model. `b081fdbd` has it too.

**How it showed.** Tasks ran `echo header >tmp; echo body >>tmp` while their node was fenced. The second open succeeded, and its write gave `EIO`. After the rejoin, 18 of 66 such files replaced a good one.

**Cause.** The next epoch reports a refused write with the last version of the file that is known to be from before the fence. An open that ended after the mount had heard of the fence had none, so nothing was reported.

**Fix.** An open for writing returns only with such a version. If the epoch has ended it gives `EROFS`, as it would have a moment later. If the lease has run out by the mount's own clock, it waits for the next renewal.
To report the version that the open had found could have marked a rerun's whole file.

**Test.** `TestAnOpenThatAFenceOvertakesFails`, and the case `open-that-spans-a-fence-lets-no-half-file-be-renamed`.

**Cost.** While partition 0 has been down for longer than a lease, an open for writing waits even if its own partition is up.

**Siblings.** A create and a truncation are changes, which a fence refuses.
