# `status` took slow servers for down

**Found by** a test in CI, on an overloaded machine.

**How it showed.** Just after `up`, `status` had two of three sound metadata servers catching up.

**Cause.** Each had 0.7 s to connect and answer, or it counted as down and catching up. It is not known that this is what the test met: [a second cause](../blocks/bug-a-hiccup-left-servers-catching-up.md) gave the same words.

**Fix.** A server that another still hears from gets 3 s, and so do all if none has answered. A survey still ends within 5 s.

**Test.** `cmd/paddock`: `TestASurveyWaitsForASlowServerOnlyIfAnotherHearsIt`.

**Cost.** `status` takes 3 s if a server has only just stopped, or if only the asker cannot reach it.
