# A writer avoided a sound server for as long as another failed

**Found by** an independent test of the servers' fixes, before they were released.

**How it showed.** A mount could not reach one block server of three, and a second paused for 2 s. The write ended in `EIO`.

**Cause.** [Every server that had failed a piece was avoided](../blocks/bug-a-writer-went-back-to-unreachable-servers.md) until it was stored. Of the two, the leader kept choosing the one with more room.

**Fix.** When a server that is being avoided fails again, the others are forgiven.

**Test.** `sim`: `TestWriterGoesBackToAServerThatFailedLongAgoIfThereIsNoOther`. Case: `writer-returns-to-a-server-that-paused`.

**Cost.** None.
