# Many crossed direct reads into maps stall, and fail

**Found by** a tester of the fixes of long reads. `b081fdbd` has it too.

**How it shows.** On each of two nodes, 40 tasks read 2 MiB with `O_DIRECT` into their halves of the same mapped files. After 68 s, 55 of the 80 had not ended and 15 had got `EIO`. At `b081fdbd` those were 60 and 1, in one run each.
With two or three files a busy machine took 7 to over 23 s, where `b081fdbd` took 2 to 4. No wrong byte was seen.

**Cause.** It was not traced. The mount logs that a page of a map was dropped during a direct read into it. The bound on memory is not the cause, since it stalls with `--memory 4GiB` too. No fix was tried.

**Test.** `many-crossed-reads-into-maps-end`, an expected failure.
