# Under an older kernel, `msync` told of no loss

**Found by** an independent test under Linux 6.1.

**How it showed.** After another node's death, or this one's fence, `msync`, `fsync` and `sync FILE` succeeded though stores were lost.

**Cause.** Such a mount has the kernel sync every write, and a write's own sync must not fail for an earlier loss. Every sync of a descriptor that uses pages was taken for one.

**Fix.** A sync is a write's only if its thread has written through that descriptor since its last sync.

**Test.** `msync-tells-of-a-map-that-went-back` and `sync-tells-of-a-fenced-mappers-loss`, under Linux 6.1.

**Cost.** None.
