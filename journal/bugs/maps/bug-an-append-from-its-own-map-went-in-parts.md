# An append from its own map went in parts

## Found by

Reading the documents' own list of limits.

## How it showed

One process appended a file to itself from a map of it. Another node saw the first 2 MB of the call.

## Cause

The file's last page has room for the start of the append, whose place only a publication tells. To load that page in the middle of the call, the mount [published what had come so far](bug-a-write-from-its-own-map-waited-for-itself.md).

## Fix

The mount touches the whole buffer before it takes the first part, so the page is loaded before the call has begun (`loadBuffer` in `mount/appends.go`).

## What is left

The page can be dropped again during the call, by any `open` or `mmap` of the file on that node. Only a copy of the whole buffer, of up to 2 GiB, would outlast that. A caller that `/proc` does not show gets no help.

## Test

`TestAnAppendFromTheFilesOwnMapIsPublishedWhole`, and `cases/maps/whole-append-from-its-own-map`. `whole-append-from-its-own-map-beside-opens` is expected to fail.

## Cost

An append of over 1 MB to a file that has had pages loaded reads its buffer twice.
