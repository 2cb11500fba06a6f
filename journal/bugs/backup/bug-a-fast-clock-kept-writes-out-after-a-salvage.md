# After a salvage, block servers refused every token

**Found by** an independent test of the operator's tools.

**How it showed.** A leader ran for a while with its clock an hour fast, and an earlier backup was then salvaged where the clock was right. No file could be written until the block servers were restarted.

**Cause.** Tokens follow the clock. A block server that has dropped an arena refuses, for every new one, all tokens up to the last of that arena. The salvage's leap fell short of it.

**Fix.** A block server gives that floor when it describes itself, and a token is drawn above the floors of the servers that it is for (`arena/lend.go`).

**Test.** `sim`: `TestWritesFollowASalvageThatLosesTheTokensOfAFastClock`. Case: `writes-follow-a-salvage-after-a-fast-clock`.

**Cost.** One more field at the end of `block.Description`. A block server of an older release does not give it, and still needs a restart.
