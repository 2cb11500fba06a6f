# A fenced task's mapping was written back under the next epoch

## Found by

An independent test of fences.

## How it showed

A task had a file mapped when its mount was fenced, and another node rewrote the file. After the rejoin a new task mapped it too.
The old task's stores then replaced the other node's bytes (`cases/fences/fenced-mapping-changes-nothing`).

## Cause

The kernel has one set of pages for a file, and writes them back through any handle that has it mapped. That was the new one.

## Fix

No page is taken from any handle while one that was opened `O_RDWR` in an ended epoch is still open. When the last such
handle is released, the file's pages are dropped first (`client/mappings.go`).

## Test

`TestAMappingFromBeforeAFenceIsNotWrittenBackThroughALaterOne`.

## Cost

A new task's mapped stores fail for as long as an old task keeps the same file open to read and write, even if that never mapped it.
