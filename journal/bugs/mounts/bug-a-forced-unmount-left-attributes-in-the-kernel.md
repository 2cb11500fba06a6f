# A forced unmount left attributes in the kernel

**Found by** `TestAStoppedMountLeavesTheKernelNoAttributes`, which failed once in `make test`.

**How it showed.** For 2 s after a mount had been stopped and had given back its grants, `fstat` of a file that was open on it still answered, with a size that other nodes could change.

**Cause.** [The earlier fix](../fences/bug-a-stopped-mount-left-attributes-in-the-kernel.md) waited for the loans only while the kernel kept the connection. Root's unmount is forced, which ends that at once.
Its test seldom used the file for long enough to have it lent.

**Fix.** A mount notes when its last loan lapses. When it is told to stop, it lends no more, serves until then, and only then detaches.

**Test.** `internal/mount`: `TestAMountIsNotDetachedWhileTheKernelHoldsItsAttributes`.

**Cost.** A mount that was in use a moment ago stays in place for up to 2.5 s after it is told to stop.
