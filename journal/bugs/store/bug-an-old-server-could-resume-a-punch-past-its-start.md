# An old server could resume a punch past its start

## Found by

A reading of [the fix for long truncations](../writes/bug-a-long-truncation-was-seen-half-done.md).

## How it showed

It was not seen. During an upgrade, a punch from offset 0 could have left the file's first byte.

## Cause

A call that first had to finish another call's cut stored 1 as its place. If the lead then passed to a server of an earlier release, that took it for the offset which the punch had reached.

## Fix

Such steps store no receipt, so any server begins the call afresh (`meta/change.go`).

## Test

`TestACallThatFinishesAnothersCutHasNoPlaceToResumeFrom`.

## Cost

None.
