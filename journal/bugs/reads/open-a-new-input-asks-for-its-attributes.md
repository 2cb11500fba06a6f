# Open: a new input's reads ask for its attributes

**Found by** a tester, a model, in a run of every case at `b081fdbd`.

**How it showed.** `input-stays-in-the-page-cache` fails now and then, since a read just after the open waits while the mount is stopped. On two busy cores it failed in 6 runs of 8, and in 2 of 2 at `b081fdbd`. No answer is wrong.

**Cause.** In each failure that we looked at, all the pages were in the kernel, and the reader waited in `fuse_do_getattr`. So the pages are kept before the attributes are lent. With 1.5 s or 4 s more before the open, the case held in 6 runs of 6.
`statForRead` lends them only once the mount has the file's record cached. A leader grants no key for 1.5 to 3 s after it has changed (`settleTime`), and the case opens the file about 2 s after it has set its times. We infer that this is the gap, and did not trace it.

**No fix has been tried.** It costs a request for each read during that time.

**Test.** That case, which is unchanged, and is expected to fail.
