# A killed task's writes landed over its rerun's

## Found by

An independent test of the client's rarer paths. The variant with the rerun on another node was found while fixing it.

## How it showed

A task was killed in a `write` while its earlier writes were being published. Its rerun wrote in place, synced and closed.
Another node read the rerun's bytes, and a second later the dead task's.

## Cause

A publication runs apart from the processes that wrote. A draft that had failed was taken off its file, but its commit went on, and was even sent
again. Likewise a `close` that a signal had ended, as at the exit of a killed task, left a publication that could land at any time.

## Fix

`client/commit.go`. A draft that fails sends nothing more and withdraws its commit, and its writers hear of the failure only after that.
A `close` that is given up withdraws the commit too. The writes are then published only if the file is still at the
version that the mount knew, and otherwise fail. Appends overwrite nothing, and are published regardless. An unlock waits for all such drafts.

## Test

`TestAChangeThatWasGivenUpOnAStalledLinkSparesARerunElsewhere`, `TestWritesWhoseCloseWasGivenUpArePublishedUnlessTheFileHasChanged` and
`TestALockIsNotHandedOnWhileItsHoldersWritesMayStillLand`, in `internal/client`.
The cases `failed-writes-spare-later-ones` and `failed-writes-spare-later-ones-beside-a-pause`.

## Cost

If a task is killed in a slow `close` of a file that other nodes are changing too, the other writers of that file on its node get `EIO`.
Protocol: `PublishRequest` has one more field, which an older server ignores.
