# One start with a fast clock spoiled a later restore

**Found by** an independent test of [the fix for a crash loop](bug-a-crash-loop-spoiled-a-restore.md). `252704b` does not have it.

**How it showed.** One metadata server is started once with its clock an hour fast. All three are later put back to one backup, and start before the block servers. When those come, the other two exit and say that
they were left out of a restore, which is false. Started again, they leave every partition without a leader (`restore-after-a-fast-clock-stops-no-server`). No loss was seen.

**Cause.** Inferred from the code. The fast start skips to a mark that is ahead of the true time. The restored server then takes a mark within that gap, of a history that is lost. The block servers bring the gap,
and since `cbb6303` one recorded mark in a gap shows an abandoned history (`witness/recorded.go`). That lasts for as long as the marks are ahead of the clock.

**Fix.** Each boot has [a random ID](../../decisions/founding-and-restoring.md), so no clock tells histories apart any more.

**Test.** The case that is named above.
