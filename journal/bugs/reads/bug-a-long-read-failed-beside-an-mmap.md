# A long read failed while another thread waited in mmap

**Found by** a tester, a model, with `long-read-is-whole-beside-a-waiting-mmap`. `b081fdbd` has the cause too, but showed it only in an outage.

**How it showed.** 48 threads each changed a file, by `pwrite` or a map, and read it back into private memory. With no fault, 4 of 188 reads gave `EIO`. With pauses of a server, some were short in the middle of the file.

**Cause.** While a thread waits in `mmap`, its process's memory cannot be looked at. Three functions dropped that answer: one said that the memory was not private, one that the address was bad, and one spent its tries at once.

**Fix.** All three give `ErrLocked`, and a direct read waits for that to pass, as the manual said. 429 of 429 reads were whole.

**Test.** `TestLockedMemoryIsNotTakenForAMapOrABadAddress`. Only the case, which CI does not run, covers the wait.

**Siblings.** A read of pages that is being mended still fails, since it may hold the page that the `mmap` waits for.
