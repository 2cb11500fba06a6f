# Exact copies in the place of all disks took the only copies of new files

**Found by** a reviewer, and shown again by a tester.

**How it showed.** Both block servers were started on exact copies of their files, and a file was written. When the originals returned together, that file gave `EIO`.

**Cause.** A copy that lacks nothing was accepted as soon as it had been read. [An earlier attempt](../store/open-old-disks-that-are-still-believed.md#block-disks-that-go-back-by-under-a-second) to refuse it left no way to move all disks on purpose.

**Fix.** If the leader sees another file take the place of a server's own, at the same path on the same mount, that server stands in. It is accepted once it has caught up beside a server that does not stand in, or when the operator puts it in service again.
Until then its record keeps the original's identity, so a new leader waits too. A whole cluster that is copied while stopped, data that moves to another mount, and a restore are not held up.

The first version had two faults. A tester found that the doubt ended if the block servers restarted under a new leader, so it now follows from the stored record. And we found that it doubted the originals when they returned after empty or older disks, which stopped writes.

**Test.** `arena`: `TestExactCopiesOfAllDisksTakeNoFileUntilOneIsSure`, `TestOriginalsThatReturnAfterEmptyOrOlderDisksAreNotDoubted`. Cases: `exact-copies-of-block-disks-take-no-only-copies`, `doubted-copies-stay-so-through-restarts`.

**Cost.** If all block servers are put on copies at once and on purpose, writes wait for `paddock block drain --undo`, as `status` says.

**What is left.** The mistake goes unseen if the leader changes between the two runs, if they are on another mount, or if they keep their inode numbers, as those of devices and volumes do. Copies that were accepted one at a time can also still be taken away together.
