# On Linux 6.1, a writer that read its file back passed a full quota

**Found by** a tester, a model, at `b081fdbd`.

**How it showed.** A program read the end of its file before each write beyond it, and grew a file in a full quota of 1 MiB to 22 MB.

**Cause.** A write that began in a cached page was never refused, since a map might share that page. Before Linux 6.6 a plain read caches pages.

**Fix.** Such a write is refused as it is on full disks, which drops its pages. It is still accepted if `/proc` shows a map through which the file can be stored to, since those stores would go with the pages. The mount looks only when the quota has refused.

**Test.** `TestAWriteToPagesThatNoMapStoresToMeetsTheQuota`, and `writer-that-reads-back-meets-the-quota` on Linux 6.1.
