# Earlier stores to a map undid later calls

## Found by

Independent tests of the mount.

## How it showed

A file that was opened with `O_TRUNC` and given 9 bytes had 32 MiB of a killed task's. A time or a setuid bit that had been set was lost. `SEEK_DATA` took stored bytes for a hole.

## Cause

Each call published the draft first, but not the kernel's dirty pages. With `CAP_ATOMIC_O_TRUNC` the kernel does not hold their write-back during the truncation.

## Fix

The mount no longer asks for that capability, so the kernel truncates in a request of its own, and only once the open has been allowed. Other changes of attributes, and seeks for data or holes, first have the pages written back.

## Test

`TestTheKernelKeepsNothingStale`. The cases `truncation-outlasts-earlier-stores`, `attributes-outlast-earlier-stores`, `sparse-copy-has-mapped-stores` and `refused-open-truncates-nothing`.

## Cost

One more trip through the kernel for an open that truncates. A `chmod` of a mapped file waits for its pages, and fails with `EIO` after 10 s.
