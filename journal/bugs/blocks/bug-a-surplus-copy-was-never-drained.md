# A surplus copy was never drained

**Found by** a tester.

**How it showed.** After `copies` had been raised to 3 on three servers and lowered again, a drain was accepted and never ended.

**Cause.** Every leaving copy had to be replaced, and there was no fourth failure domain.

**Fix.** A leaving copy is taken off the list with no replacement if enough others are in service, in different domains. It becomes missed, so it is dropped only after the usual proof. Any tenure is ended first.
This also serves a lost server, and a copy that a smaller disk cannot hold.

**Test.** `arena`: `TestADrainEndsAfterTheNumberOfCopiesIsLowered`. Case: `drain-ends-after-copies-are-lowered`.
