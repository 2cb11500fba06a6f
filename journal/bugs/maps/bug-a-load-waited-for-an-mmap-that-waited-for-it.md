# A load waited for an `mmap` that waited for it

**Found by** a tester's record of calls. The tester is a model.

**How it showed.** One program had a file open with `O_RDWR` and did nothing. A third of two others' read-only maps of it took 2 or 4 s.

**Cause.** A load looks for maps that can be stored to, and waited for each process that was in `mmap`. That call was waiting for the load's own pages, until the search gave up after 2 s.

**Fix.** A process that is seen to wait for a page in `mmap` is not waited for. The call's descriptor and flags say whether it adds such a map.

**Test.** Case: `idle-writer-stalls-no-mapper`.

**What is left.** Each of a descriptor's first eight loads still searches every process. On three busy cores with 170 processes the case made 102 maps in 20 s, against 31 to 40 before, and 1,422 without the idle descriptor.
A kernel that takes the whole lock to show a process's maps still has the search wait.
