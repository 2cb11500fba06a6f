# A write from its file's own map waited for itself

## Found by

An independent test of the mount.

## How it showed

One process appended a file to itself from a map of it. The call took six times the patience, and returned short.

## Cause

Between two parts the writer loaded a page of its buffer. That read waited for the file's appends to be published, and so for the end of the writer's own call.

## Fix

Such a read ends the call for the purpose of publishing (`Faults` in `client/pages.go`).

## Test

"A write from the file's own map ends" in `TestAWriteIsWhollyVisibleOrAbsent`, and `cases/maps/write-from-its-own-map-ends`.

## Cost

That call was published in parts, as it was when it gave up, until [a later fix](bug-an-append-from-its-own-map-went-in-parts.md).
