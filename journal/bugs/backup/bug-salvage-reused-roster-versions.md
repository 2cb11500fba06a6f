# After a salvage, adding servers took the votes of others

## Found by

An independent test of the operator's tools.

## How it showed

"meta6 is added.", though it got no replica, and a third add left three partitions without a leader (`servers-can-change-after-a-salvage`).

## Cause

The stored roster went back, and the servers kept the newer one. When the stored version passed theirs, they adopted a roster that gave their IDs to others.

## Fix

The leader builds on its own server's roster if that is newer than the stored one. The first change after a salvage also skips the versions, and sixteen IDs, that a
server which is down may have. Such a server gets new replicas if it is added again.

## Test

`TestServersCanBeAddedAfterASalvageOfAnOlderRoster` in `internal/store`.

## Cost

None. The skipped IDs are entries of removed servers, which every release understands.
