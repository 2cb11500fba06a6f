# A report of damage could overwrite the only sound copy

## Found by
An independent test of the credentials.

## How it showed
One copy of a file had rotted. A read-only credential reported the piece with the checksums of the rotten bytes, the sound copy was
overwritten, and the file gave `EIO` for good. A fenced mount could do the same to a file whose copies it had made differ.

## Cause
`ReportDamage` passed the reporter's checksums to the block servers, and those decide which copy replaces which.

## Fix
The server looks the piece up in the reverse map, and acts only if the file's extent has the same checksums (`check/reported.go`).

## Test
`TestAReportOfDamageCountsOnlyWithTheFilesChecksums`; the cases `stored-bytes-stay` and `fenced-credential-changes-nothing`.

## Cost
A report takes up to 16 look-ups in each partition. Bytes that are not yet published are no longer mended on a report. No change of format or protocol.
