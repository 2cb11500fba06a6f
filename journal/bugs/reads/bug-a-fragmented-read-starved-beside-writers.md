# A read of many extents starved beside writers

## Found by

An independent test of the fixes to the mount.

## How it showed

One read of 16,000 records took 9 s or gave `EIO`, while other nodes kept rewriting single records.

## Cause

To [see one state](bug-one-read-mixed-two-states.md), a read started over until two walks over its windows agreed. And it fetched everything again whenever an overwritten piece had been discarded meanwhile, and called the bytes lost after five tries.

## Fix

After a spoilt walk it asks for all its extents in one reply (`To` in `ExtentsRequest`). A new try fetches only what has changed, and counts towards a loss only if the missing bytes are still the file's.

## Test

`TestOneReplyCanHaveAllTheExtentsOfARead`, `TestANewTryFetchesOnlyWhatHasChanged`, and `cases/reads/read-beside-writers-ends`.

## Cost

An optional field, which an older server ignores. A read of over 32,768 extents that are rewritten all the while could still starve, [until later](bug-a-read-of-more-extents-than-a-reply-starved.md).
