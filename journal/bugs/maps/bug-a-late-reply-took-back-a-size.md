# A late reply took back a size

**Found by** an independent test of the mount.

**How it showed.** One node kept lengthening a file. On another, a process of low priority called `chmod`, `utime` or `link` on it. A second process there lost synced
stores to a map of the file's end, or got `SIGBUS` within the file.

**Cause.** The kernel ignores attributes that have been overtaken, but not in the reply to a `SETATTR` or a `LINK`. It takes that size whenever the caller next gets a CPU.

**Fix.** `mount/changes.go`. Such a reply has the newest size that has been told, unless it is a truncation's. No greater one is told until a later request under the file's lock shows that it has landed.

A first form let every size rise only one step at a time. Independent tests showed that it **lost another node's appends in plain use**: a page was read in with bytes beyond
the size that was held back, and the kernel cleared those as it wrote it back. It also stalled seeks, and guarded neither a closed file nor one that had been longer. It was replaced.

**What is left.** If the caller computes without a pause while another holds the lock, a reader of pages can meet the old end within a write for as long as the guard lasts (`sendfile-meets-no-end-beside-a-chmod-and-an-msync-while-computing`).
The guard ends after 10 s, since whoever holds the lock may be waiting for the mount. It ends after half a second if a caller that the mount cannot see is waiting for the size, perhaps under that lock (`store-survives-a-slow-chmod-own-pid-ns`).

**Test.** `TestNoSizeIsToldThatTheReplyToAChangeCouldTakeBack` and `TestTheReplyToAChangeTakesBackNoSizeThatOvertookIt`. The case `store-survives-a-slow-chmod`, also with `CALL=utime` and `CALL=link`, `-by-name` and `-after-a-truncation`.
For the first form: `store-spares-two-quick-appends`, `lasting-map-spares-another-nodes-appends`, `sendfile-meets-no-end-within-a-second-write` and `seek-is-prompt-beside-a-touch`.
The second form stalled such callers, and `chattr`: `call-under-the-lock-is-prompt-after-a-chmod`. It also cut a `sendfile` short while an `msync` held the lock, so the caller is now looked at too: `sendfile-meets-no-end-beside-a-chmod-and-an-msync`, also `-elsewhere`.
And it gave the first open of every file a visit, which left `many-open-files-fence-nobody` too slow for a verdict: `TestAFileThatHasJustBeenFoundNeedsNoVisit`.

**Cost.** If another node lengthens a file within 10 s of a change here, the next `stat` or `open` takes one more visit. On a mount in its own PID namespace, the next `utime` or `link` may wait half a second.
