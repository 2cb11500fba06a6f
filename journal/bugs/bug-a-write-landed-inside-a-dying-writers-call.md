# A write landed inside a dying writer's call

**Found by** reading [the fix for a killed write's offset](bug-a-killed-write-left-its-offset-behind.md).

**How it showed.** Processes shared one open log, and one was killed in a long write. The others' lines overwrote the middle of that write, in 8 logs of 8.

**Cause.** The offset was mended only at the killed process's close, and only if nobody had written since.

**Fix.** Until that close, a `write` or `writev` at the lagging offset is placed beyond the killed call. The close then moves the offset by the same amount (`mount/lagging.go`).

**Test.** `write-beside-a-dying-writer-follows-its-call`, `lines-beside-killed-writers-all-stay`.

**Cost.** A sharer that seeks to the very byte where the kill fell, and writes before the killed process has closed the file, has its write moved too.

**Still open** for a synced call that is killed while it is being published (`write-beside-a-dying-writer-follows-its-synced-call`). That leaves the offset at the call's start.
To move writes from there would misplace those of a program that rewinds to write the record again.
