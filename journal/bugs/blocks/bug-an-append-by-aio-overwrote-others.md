# An append by AIO overwrote other nodes' appends

## Found by

A reading of the code.

## How it showed

A write by `io_submit` with `RWF_APPEND` landed at the end that its kernel knew, over another node's record.

## Cause

The mount [read the flags](../writes/bug-a-calls-append-flags-were-ignored.md) of `pwritev2` alone.

## Fix

It reads those of `io_submit` in the caller's memory (`mount/proc/aio.go`). If one call's writes to the file differ in them, it cannot tell which is in hand, and refuses.

## Test

"An append by AIO" in `TestCachedReadersOfAppends`.

## Cost

For each write by AIO, one reading of the caller's memory for every request that was submitted with it.
