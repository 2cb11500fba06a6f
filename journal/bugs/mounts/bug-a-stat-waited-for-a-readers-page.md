# A stat waited for a reader's page

**Found by** an independent test of Linux 6.1.

**How it showed.** While a reader waited for a block server and another node touched the file, a `stat` hung, and outlasted `SIGKILL`.

**Cause.** Before Linux 6.6 a reply with a new mtime has its caller drop the file's pages, and so wait for those that are locked.

**Fix.** While a load is unanswered, the kernel is made to pass on the replies to look-ups and stats without taking them in. An `open` or a `read` can still wait so, since the kernel must take in the mode.

**Test.** `sigkill-ends-a-stat-beside-a-reader`.

**Cost.** One notice for each such reply.
