# A server was called caught up when its bytes were wrong or absent

## Found by

An independent test of the operator's tools.

## How it showed

`status` said that all was well, the operator replaced or lost one more disk, and files gave `EIO` for good. The first server had been started on a file that was cut short
(`cases/blocks/cut-short-copy-is-refilled`), on a copy that `cp` took while it ran (`cases/blocks/live-copy-is-refilled`), or empty beside a peer whose disk was not mounted
(`cases/blocks/caught-up-means-two-copies`). With one copy, a server on an empty disk was called caught up at once.

## Cause

Catching up compared ranges, and never bytes, and asked the peers what should be there, and never the files.

## Fix

A restarted server's arenas are proved before it has caught up: all listed copies are checked against the files' checksums, and mended from each other (`arena/proof.go`).
If a piece is sound nowhere, the arena's record says so, and its servers stay in `catching_up` until it is found or given up. A proof may need a seal, so a writer now seals again when it is
asked repeatedly, as it is by servers that were restored from a backup. We looked for a way to skip the
reading after a plain restart, and found none: nothing on a device shows that it is not a partial copy.

## Test

`TestServerThatHasDiscardedWhatAFileOwnsIsNotCalledCaughtUp`, `TestWriterSealsAgainWhatARestoreHasForgotten`,
`TestServerHasNotCaughtUpUntilItsBytesAreRight`, `TestTwoEmptyDisksDoNotCatchUpFromEachOther` and `TestOnlyCopyThatReturnsEmptyIsNotCalledCaughtUpUntilItsFilesAreGivenUp` in `internal/sim/proof_test.go`.

## Cost

After every restart a block server is in `catching_up` until all copies of its arenas have been read, which needs every partition, so a rolling restart of full servers takes hours.
It serves meanwhile. A writer whose tenure began before the restart may be asked to seal. A file that is lost keeps its servers in the list until it is deleted or `fsck --repair` records it.
An arena's record has an eighth field, `Unproved`. A release that knows seven reads the record, and drops the field if it rewrites it.
The leader's status has one more optional field, by which fsck knows not to wait for what is lost.
