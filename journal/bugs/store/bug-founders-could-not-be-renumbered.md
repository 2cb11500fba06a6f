# Founders could not change their addresses once the roster had changed

## Found by

An independent test of the operator's tools.

## How it showed

After a drain, and then new addresses in `cluster.json`, every server was up and no partition ever had a leader (`founders-can-change-address`).

## Cause

The saved roster had the old addresses, and overrode the description.

## Fix

A server saves the described addresses beside the roster, and at a start takes up those that have changed since. The control partition's leader stores them.

## Test

`TestFoundersCanBeRenumberedAfterTheRosterHasChanged` in `internal/store`.

## Cost

One more key in the log's database, which an older release ignores. A server must have started once under this release before only some of the addresses are changed.
