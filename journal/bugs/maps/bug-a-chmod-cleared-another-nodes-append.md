# A chmod cleared another node's append

**Found by** an independent test of the mount.

**How it showed.** One node appended to a log. On another, one process stored to a map of its last page, and a second called `chmod` or `utime`. About 75 synced appends of 4,000 turned to zeros.

**Cause.** A trace showed the same order each time. The reply to the `SETATTR` had a greater size than the kernel, while the last page was being read. The kernel then cleared
that page from the old size to the new, as for an extension with zeros, and the map's write-back published those.

**Fix.** `tellChanged` in `mount/changes.go`. A visitor raises the size first, and only a truncation's reply may exceed what the kernel could hold already.
A first form answered with the last size that had been told. An independent test showed that this took back an allocation, and gave `SIGBUS` (`store-follows-an-allocation-and-a-chmod`).

**Test.** `TestTheReplyToAChmodRaisesNoSize`, `TestTheReplyToAChmodTakesBackNoAllocation`, and the case `store-beside-a-chmod-spares-appends`, also `-own-pid-ns`.

**Cost.** A change to a file that is open for reading, and has grown, takes a visit.
