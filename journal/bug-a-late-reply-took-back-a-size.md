# A late reply took back a size

**Found by** an independent test of the mount.

**How it showed.** One node kept lengthening a file. On another, a process of low priority called `chmod`, `utime` or `link` on it. A second process there lost synced
stores to a map of the file's end, or got `SIGBUS` within the file.

**Cause.** The kernel ignores attributes that have been overtaken, but not in the reply to a `SETATTR` or a `LINK`. It takes that size whenever the caller next gets a CPU.
Any reply has a smaller form of the same gap: its thread sets the size, and later clears the pages beyond it, whatever the size has become.

**Fix.** `mount/raises.go`. While a file is open for reading, only a visitor or a holder of the file's lock raises its size, since their ends can be seen, and only one at a time.
No visitor raises it from the start of a change until another has taken the file's lock behind it.

**What is left.** We reason that these remain, and have not seen them:

- The caller of the change gets no CPU for 3 s. The wait must end, since a seek that waits for the size may hold the lock.
- The size is raised beside a thread that has lost its CPU: by a write on that node, by the reply to a `CREATE` of a file that exists, or by a reply from before the file was opened.

**Test.** `TestASizeDoesNotRiseBesideAChangeWhoseReplyWouldTakeItBack` and `TestASizeRisesNoFurtherUntilTheKernelHasDealtWithTheLast`. The case `store-survives-a-slow-chmod`, also with `CALL=utime` and `CALL=link`.

**Cost.** Where a growing file has pages in the kernel, its size rises at most twice a second, and a `stat` or an `open` may wait half a second more. A change to a file that is open for reading takes one more visit.
