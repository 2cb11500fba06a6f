# A sendfile gives zeros beside a synced append and a chmod

**Found by** an independent test of the mount.

**How it shows.** Two nodes append to a log, one with `O_DSYNC`. On that one a process calls `fchmod` over and over, and others send the log's tail.
Now and then one gets zeros for a record (`sendfile-gives-no-zeros-beside-a-chmod`). The other node read no zeros in the log afterwards.
It is a rare race, seen only on an overloaded machine, so the case often holds.

**Cause.** Not traced. It may be kin to [a late reply that took back a size](bug-a-late-reply-took-back-a-size.md), or to [zeros for a starved reader](open-zeros-for-a-starved-reader.md).

**Tried.** No fix has been tried.
