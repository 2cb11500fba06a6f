# A read after a synced write stalled for a second

**Found by** an independent test of [the fix for a second synced write](../maps/bug-a-second-synced-write-cleared-an-append.md), which caused it.

**How it showed.** A thread wrote through an `O_RDWR` and `O_DSYNC` descriptor, and another node appended. Reading that record took 1 s, 15 times of 15.

**Cause.** Where the size's rise had not been seen, nothing recorded that a visitor had had the file's lock, so the read waited out its patience.

**Fix.** The wait also ends when its own visitor has had the lock.

**Test.** Only the case `read-after-a-synced-write-is-prompt`, in which none of 336 reads was then slow.

**Cost.** None known.
