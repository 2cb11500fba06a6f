# A revocation did not reach added servers, or a block server that started alone

## Found by

An independent test of the operator's tools, and a review of the documented limits.

## How it showed

With the founders replaced by added servers, a node deleted 8 of 12 files 20 s after "Revoked r1." (`revocation-reaches-added-servers`).
A block server that was down, or keeps its data on a raw device, served a revoked credential until it reached a metadata server.

## Cause

The command told only the servers in `cluster.json`, and servers compared only with the founders. A server admitted callers before it had compared with anyone.

## Fix

The command tells every server that `status` lists. Servers compare with every metadata server that their partners name, and hurry for their first 5 s.
A block server admits nobody until it has compared once.

## Test

`TestARevocationReachesServersThatWereAdded` and `TestABlockServerThatMissedARevocationAdmitsNobodyUntilItHasHeard` in `cmd/paddock`.

## Cost

A block server that starts while it can reach no metadata server serves no reads until it can. Without a leader, `revoke` takes 4 s longer.
