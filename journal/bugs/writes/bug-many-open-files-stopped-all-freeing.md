# A million open files stopped all freeing

**Found by** an independent test of many mounts.

**How it showed.** With 1,062,000 files of one partition held, no deleted file's space came back. It was seen once; its script takes ten minutes, and is not kept.

**Cause.** The census listed every open file, and its reply passed the limit on an array.

**Fix.** The request names the unlinked inodes, and the reply only those of them that are open.

**Test.** `TestACensusAnswersThoughMoreFilesAreOpenThanFitInAReply`.

**Cost.** One more field in a message.
