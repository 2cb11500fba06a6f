# A half-done truncation kept its space

## Found by

A reading of [the fix for long truncations](../writes/bug-a-long-truncation-was-seen-half-done.md).

## How it showed

If a long truncation or punch was cut short between two steps, and nobody wrote the file again, the hidden bytes kept their space for good. No check told of them.

## Cause

Only a change to the file's bytes took the steps that were left.

## Fix

The scrubber takes them too, in a slice in which it has found nothing wrong (`check/sift.go`).

## Test

`TestAHalfDoneCutIsNoDamageAndIsFinishedByScrubbing`, which also has fsck check and repair such a file.

## Cost

An optional field in the scrubber's request. The space waits for the scrubber's next pass.
