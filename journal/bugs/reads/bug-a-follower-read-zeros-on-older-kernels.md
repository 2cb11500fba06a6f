# A follower of a log read zeros, before Linux 6.6

[older-kernels.md](../../decisions/older-kernels.md) has what came of this.

## Found by

A run of the cases under Linux 6.1.

## How it showed

Another node appended to a log, and a reader that followed it got zeros in place of a few records. That happened in all five runs that read enough to be judged, on a slow, emulated machine, and never on Linux 7.3.

## Cause

This is inferred from the symptom and from what helped. Told a new size, the kernel clears the rest of the last page, and only then drops it.
A visitor that brought one size slept on a page that was being read, and the read brought a greater size. The visitor then cleared bytes that the reader was about to copy.

## Fix

A greater size counts as padding, so the next one is admitted in the usual three steps (`grown` in `mount/growth.go`).
Also, a direct append now drops the pages before any answer may carry its size, and its last part waits for reads that are under way.

Both apply only before Linux 6.6, where every `read` uses pages. Later kernels may have the same race for `sendfile` and maps, but it has not been seen there.

**It is not cured.** With two logs, or with no appender on the reader's node, six runs of six now hold, where three of three had failed. The whole case, with six logs, still failed in its one run.
That may be a reader that was kept off its CPU for the half second that the mount allows, or a second cause. Dropping the pages at a direct write had not been enough by itself.

## Test

`TestASizeThatTheKernelIsToldPadsItsLastPage`, which checks only the rule. `cases/reads/follower-gets-the-logs-bytes` under Linux 6.1, as [docs/conformance.md](../../../docs/conformance.md#older-kernels) says.

## Cost

Before Linux 6.6, a file that is open and has been read takes half a second to show each growth from another node, even if its last page has not been read.
A follower beside a local appender now waits as long at nearly every read. With the older code path forced on Linux 7.3, `no-end-beside-a-local-append` met 24 ends of file where it had met 470, which is too few for a verdict.
