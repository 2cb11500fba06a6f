# A rename overtook the loss of a killed ring's write

**Found by** a tester, a model. `b081fdbd` has it too.

**How it showed.** A task wrote through an io_uring direct descriptor, and was killed. For two seconds after it had been reaped, another node could rename its file over a good one. A write that had completed was dropped afterwards.

**Cause.** Such a file gets no `FLUSH`, and its `RELEASE` comes late. Until a timer asked whether the last call was whole, the mount answered the rename's hail as a living writer.

**Fix.** Before it answers a hail or renews its lease, the mount looks for files whose ring's thread has ended. It owes the verdict on each as it owes the report of a loss.

**Test.** `TestARenameWaitsForTheVerdictOnAWriterThatHasEnded`. With liburing, the case `killed-tasks-direct-descriptor-replaces-nothing`.

**Cost.** The verdict publishes the file's earlier writes. While block servers hold that up, other nodes wait to rename the files that this mount is writing in that partition, and directories above them.

**Siblings.** Every other writer has a descriptor, whose close comes before its process can be reaped.
