# The benchmark's clients never opened a replaced file again

**Found by** a tester, who traced the `ESTALE` of two deep overloads.

**How it showed.** `bench render --clients` reported "stale file handle" when an input was replaced between its look-up and a late open. Real mounts were not affected, since the kernel tries again.

**Cause.** The benchmark compared the error with `ESTALE` itself, and a server's error only wraps its errno. So its second try was never made.

**Fix.** It uses `errors.Is`.

**Test.** `bench`: `TestAnOpenIsMadeOnceMoreIfAServerCallsItStale`. The overload that showed it was not run again.
