# A closed handle shrank the kernel's size

**Found by** an independent test of the mount, twice, with no fault.

**How it showed.** `cp` of a log that another node was appending to reported success, and the copy had zeros in place of records.
And a process that mapped such a log, stored to its first byte and closed it, put zeros over the other node's closed appends. `f7c9a75` had neither.

**Cause.** A visitor brings a handle's attributes to the kernel. One that admits a size waits half a second first, and may outlast the file's last handle,
which then hears of no change. If the file was open again by then, the kernel took that old size for a truncation, and cleared the rest of a page that a reader or a map had.

**Fix.** `latest` in `mount/visitors.go`. A visitor gives the attributes of whichever handle the file has now, or else the newest size that the kernel has been told.
Its first form also took those of an open that was under way, which has none yet, and the kernel then gave `EIO` for the file.

**Test.** `TestCachedPages/a_closed_handle_shrinks_nothing`. The cases `copy-of-a-growing-log-has-no-zeros` and `store-spares-another-nodes-append`.

**Cost.** None.
