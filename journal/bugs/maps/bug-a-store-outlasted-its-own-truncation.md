# A store outlasted its own process's truncation

**Found by** an independent test of the mount.

**How it showed.** A process stored to a map, truncated the file to nothing, and read the store back, in 3 rounds of 1,000. Another node kept lengthening the file, and others here called `stat`.

**Cause.** Not traced. The kernel discards pages by the size in the reply, and that could be one which the file had reached since. A greater size could also be told before the pages were gone.

**Fix.** A truncation's reply has no more than the size that was asked for, and [no greater one is told until it has landed](bug-a-late-reply-took-back-a-size.md).

**Test.** `TestTheReplyToATruncationHasTheKernelDiscardItsPages`, and the case `store-does-not-outlast-its-own-truncation`.

**Cost.** None.
