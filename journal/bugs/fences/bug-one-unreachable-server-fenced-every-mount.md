# One unreachable server fenced every mount

## Found by

An independent test of the store.

## How it showed

Mounts could not reach the leader of partition 0, though the other servers could. After 10 s every mount was fenced, and every open writer got `EIO`.

## Cause

A mount could renew only at the leader, which kept its lead and counted the silence against each of them.

## Fix

A renewal that has had no answer for a tenth of a lease is also sent to the other servers in turn. They pass it on whole, with the name in its credential (`lease/relay.go`).
Other calls are not passed on: they wait for the route, or for `--patience`.

## Test

`TestMountCutOffFromOnlyTheLeaderKeepsItsLease` in `sim`, and the case `one-unreachable-server-fences-nobody`.

## Cost

One new call between servers, and an optional field. A mount that holds locks [is still fenced](../locks/bug-a-relayed-lease-kept-a-dead-holders-lock.md).

**Since then** [connections go round a bad route](../blocks/bug-nothing-went-round-one-bad-route.md), and this is what is left when they cannot.
