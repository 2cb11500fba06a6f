# Each try to rejoin began its wait again

**Found by** an independent test of what the manual admitted.

**How it showed.** A busy mount that may not trace its callers, 75 ms from its servers, failed every `paddock rejoin`.

**Cause.** It needs about two minutes to outlast the old calls. A try has one, and the next started from nothing.

**Fix.** The wait goes on after a try has given up, and the next takes it over, unless another fence has come (`client/life.go`).

**Test.** `client`: `TestASlowRejoinGoesOnFromTryToTryUntilAnotherFence`. Case: `busy-mount-rejoins-without-ptrace`.

**Cost.** None. Such a mount still needs more than one try.
