# A replica that was cut from its leader stayed behind for good

**Found by** the simulation's mix `sickness`, in 5 of its first 40 schedules.

**How it showed.** A port was closed between a leader and one follower, which led nothing. That follower got no more changes. The others heard it, so it was never lost and rebuilt, as a dead one is.

**Cause.** A bad link to a server that leads nothing moved no lead, so that a lossy follower would unseat nobody.

**Fix.** Each report names the servers that its sender does not hear. If another voter has been in touch with more of a partition's servers than its leader has, throughout `--rebuild-after`, it is given the lead. Balance gives no lead to a server that is in touch with fewer, so it does not come back.

**Siblings.** A new replica that its leader cannot reach was never filled, and the same rule mends that. `status` named neither a cut nor a lossy link, and now names both.

**Test.** `TestAFollowerThatIsCutFromItsLeaderAloneCatchesUp`.
