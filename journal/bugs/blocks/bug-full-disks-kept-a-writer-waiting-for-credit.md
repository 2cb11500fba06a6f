# On full disks a writer waited for credit that could not return

**Found by** an independent test of the fix for [dead mounts' credit](../fences/bug-dead-mounts-credit-refused-a-write.md).

**How it showed.** One `write` of 400 MiB onto servers of 320 MiB hung for the mount's patience, held up other mounts, and gave `EIO`. So did small writes that filled the disks beside a stopped partition.

**Cause.** The leader had writers wait for as long as credit was out. Credit returns with a seal, which needs every partition, and the end of the holder's own call.

**Fix.** Writers wait for one lease and two seconds, in which each holder either hears the recall or is fenced. After that all get `ENOSPC` at once, until an arena has been lent again.

**Test.** `TestAWriterWaitsForCreditOnlyWhileItMayReturn`. Cases: `long-call-on-full-disks-gets-enospc`, `full-disks-say-so-beside-a-stopped-partition`.

**Cost.** Credit that could not return was refused to writers, until it [no longer needed a seal](../fences/bug-enospc-took-a-lease-to-come.md).
