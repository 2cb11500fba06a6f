# One slow clock expired the trash

**Found by** an independent test of the fix for a fast clock.

**How it showed.** A shot was deleted while one metadata server ran two days behind. It was gone once that clock was put right.

**Cause.** An expiry was dated by the leader's clock alone.

**Fix.** A leader stores how far it is behind the majority, when its term begins and every minute, and new expiries add that. A clock that is set back under a running leader still counts for up to that minute.

**Test.** `TestASlowClockShortensNoExpiry`. Case: `trash-outlasts-one-slow-clock`.

**Cost.** A delete under a policy reads one more key. Each leader asks each metadata server for its time once a minute.
