# After a rejoin, sendfile showed a lost lock's holder the next one's bytes

**Found by** an independent test of locks.

**How it showed.** A process lost its lock to a fence, and its mount rejoined. A bystander loaded pages with the next holder's half-done work, and the old holder's `sendfile` gave those.

**Cause.** `filemap_splice_read` makes no request for a cached page. We had taken that for the end of the matter.

**Fix.** The kernel does not splice from the pages of an open file that has `O_DIRECT` (`do_splice_read`). Before it rejoins, the mount borrows each descriptor whose reads a lost lock bars, and sets that flag (`mount/splices.go`). The splice is then a read, which gives `EIO`.

A map is [still open](open-what-the-kernel-decides-unasked.md). So are a descriptor that the holder opens after the rejoin or whose flag it clears, and a holder that the mount may not trace.

**Test.** Cases: `lost-lock-bars-sendfile-after-a-rejoin`, `lost-lock-bars-sendfile-from-a-second-descriptor`.

**Cost.** A rejoin with lost locks looks at every process's descriptors once. The flag stays after the unlock, and needs no alignment here.
