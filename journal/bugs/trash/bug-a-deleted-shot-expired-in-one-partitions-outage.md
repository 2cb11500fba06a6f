# A deleted shot expired while one of its partitions was down

**Found by** an independent test of the trash.

**How it showed.** The partition of a deleted shot was down past the shot's expiry, so nobody could restore it. Once it was back, the shot was gone.

**Cause.** Each partition renewed only its own entries. The shot's entry lay in its parent's partition, which had not been out. Likewise, files expired while the way to them was down.

**Fix.** Before a leader lets anything expire, it reads every partition, and takes over the latest renewal. If one is silent or has yet to date its renewal, nothing expires.
To keep a directory for as long as it has entries would have mended only the first of the two.

**Test.** `TestOnePartitionsRenewalKeepsTheTrashOfAll`. Case: `deleted-shot-outlasts-one-partitions-outage`.

**Cost.** Nothing expires while any partition is down, and one outage renews the whole trash. It still gives way for room. A pass that finds something due makes one read in each partition.
`list` shows an entry's old expiry until then. A partition that has never had trash notes no outage, so it holds the expiry only while it is down.
