# A refused long write dropped earlier ones

**Found by** an independent test of full disks.

**How it showed.** A program wrote a header, and then 100 MiB in one call, which got `ENOSPC`. The file was empty.

**Cause.** Part of the call was in the draft, and must not be published, so the whole draft failed.

**Fix.** The draft is first cut where the call begins, and that much is published. To split a piece would need room, so a call that begins with a full request starts a new one.
One that begins with less, as a `writev` of small buffers does, can still share a piece with earlier calls. That is split if there is room, as there was in six runs of six. To start a piece for each of those would end the merging of small writes.

**Test.** The cases `refused-long-write-spares-earlier-ones` and `refused-writev-spares-earlier-writes`.

**Cost.** Up to one more extent for each write of 1 MiB or more.
