# A killed mount slept on a writer's page

**Found by** an independent record of calls, seed 9101.

**How it showed.** A mount that may not trace was killed while tasks appended to a log with `O_SYNC`, and others opened it. It stayed a zombie, and its tasks outlasted `SIGKILL`, until `umount -f`.

**Cause.** A notice of a new size sleeps on a locked last page, so it is sent under guard where there may be one. That left out write-only descriptors that write through the pages.

**Fix.** They count too.

**Test.** The transcript `raise-beside-a-write-through-pages`, and `killed-mount-exits-beside-a-log-without-ptrace`.

**Cost.** None.
