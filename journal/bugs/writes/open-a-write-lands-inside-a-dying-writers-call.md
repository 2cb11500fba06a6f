# A write landed inside a dying writer's call

**Closed in format 6,** by [refusing the second write once](../../decisions/root-mounts.md#writes-beside-a-killed-one).

**Found by** reading [the fix for a killed write's offset](bug-a-killed-write-left-its-offset-behind.md).

**How it showed.** Processes shared one open log, and one was killed in a long write. The others' lines overwrote the middle of that write, in 8 logs of 8.

**Cause.** The offset was mended only at the killed process's close, and only if nobody had written since.

**Tried.** With `00f9b697`, a `write` at the lagging offset was placed beyond the killed call, until that close. Plain lines then all stayed. But `lseek` and `sendfile` still went by the kernel's offset, which the mount cannot move while the call lasts. An independent test got lines out of order, and had `ftruncate` at `tell()` drop confirmed ones.
That harms writes which succeeded, where the bug harms one which was killed. "Undo two fixes that did more harm than their bugs" took it back.

**Test.** These fail: `write-beside-a-dying-writer-follows-its-call`, `write-beside-a-dying-writer-follows-its-synced-call`, `lines-beside-killed-writers-all-stay` and `report-after-a-killed-job-follows-its-write`.
