# A second part passed for a write's first

**Found by** an independent test of the fix for long writes, once in some thousand files.

**How it showed.** A starved task's `write` that began with 2 MiB of zeros stored one part too many, with no error.

**Cause.** By reading: the mount looked at the call a second time, and gave up when a signal had woken its caller. The next part was then taken for the start, and the whole buffer was fetched after it.

**Fix.** One reading of the call serves the whole request, and a part that continues a counted call never starts one.

**Test.** `proc`: `TestAWriteIsKnownThoughItsCallerIsAwake`. The failure itself was not repeated.

**Cost.** None.
