# A write failed after its own truncation

**Found by** an independent test of the mount.

**How it showed.** One process wrote through `O_RDWR|O_DSYNC`, read, lengthened the file, and wrote past the old end. It got `EIO` each time, if it was untraced or merely had an io_uring.

**Cause.** The mount keeps the least size that a write through the pages may have found. Its own truncation did not raise that, so the write seemed to have cleared another node's bytes.

**Fix.** A reply that sets the size under the inode's lock sets that too, since no write can have begun meanwhile.

**Test.** The transcript `write-through-pages-after-a-truncation`, and `write-after-its-own-growth-gives-no-error`.

**Cost.** None.
