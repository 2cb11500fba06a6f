# A long read waits for the whole of a long write on its own node

**Found by** a tester of the fixes of long reads, once with a `write` and once with a `sendfile`. No control was run.

**How it shows.** While one call wrote 200 MiB over 100 Mbit/s, a read of the file's first 3 MiB gave `EIO` after the patience. `b081fdbd` waits as long, and then gives a short count.

**Cause.** By reading only: such a read first publishes what its node has written, which waits for the open call. No fix was tried, and no case shows it.
