# A second look-up of one name outlasts SIGKILL

**Found by** an independent test of the mount (`cases/mounts/sigkill-ends-a-second-lookup`).

**Cause.** The kernel looks up a name that it does not hold for one caller at a time. The others sleep in `d_wait_lookup`, where no signal reaches them, and have sent no request that the mount could answer.
They end when the first does: at its own `SIGKILL`, or after `--patience`.

**Considered, and not built.** To fail the first look-up gives an error to a caller that nobody has told to stop. To answer it with made-up attributes lets the kernel judge calls by them.
To stop pruning idle files would help only names that the kernel has seen, and [would keep them from being freed](../names/bug-a-bound-file-was-freed.md).
