# `trash set` did not return on a busy farm

**Found by** an independent test of the trash.

**How it showed.** While tasks moved directories into a show, `trash set` on an empty directory waited for good.

**Cause.** It waited for a moment at which no partition had any policy to hand down.

**Fix.** Its own requests are marked, go to every directory below that inherits, and are the only ones that it waits for. So setting a policy again also mends a directory that lacks it.

**Test.** `TestSettingAPolicyWaitsForNoMove`. Case: `trash-set-ends-on-a-busy-farm`.

**Cost.** Setting an unchanged policy walks the tree. One new call between servers. It still waits for other `set`s that are under way.
