# A healed link stayed slow

**Found by** an independent record of calls, seed 77103.

**How it showed.** For 10 s one mount's links dropped all above a low rate. Its writes then ran out of patience for 34 s more, and held up those who shared its files.

**Cause.** The host's congestion control was BBR, which takes steady losses for a policer, and keeps to that rate for 48 round trips. The connections were never silent, so nothing replaced them.
Our first guess, TCP's back-off, was wrong: a silent connection is dropped after 3 s. A case with the recorder's fault took up to 10 s to save 40 MiB on healed links, and under 1 s with the fix. It did not reach the 34 s of the record, so that this was all of the cause is an inference.

**Fix.** A socket that would have BBR gets Reno, which any user may choose. Any other choice of the host's stands.

**Test.** `writes-recover-from-a-policed-link`, which failed 3 runs of 3 before and held 3 of 3 after. `TestASocketThatBeginsWithBBRDoesWithout`.

**Cost.** On hosts with BBR, less throughput over a long link that loses packets.
