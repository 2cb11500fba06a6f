# `status` forgot a lost file that came back from the trash

**Found by** an independent test of the trash.

**How it showed.** A file rotted on every copy, was deleted as `status` advised, and was restored. It gave `EIO` under "All is well", until the next scrub.

**Cause.** Once a piece was given up, proofs passed over it, and only a scrub recorded a loss. The same went for what `fsck --repair` gave up.

**Fix.** The transaction that gives a piece up records the loss, as a scrub would.

**Test.** `TestStatusTellsOfALostFileThatIsBackFromTheTrash`.

**Cost.** `status` tells of the loss until the file has left the trash and a scrub has run. That holds up no backup, and is none of its `problems`.
