# Thousands of quotas kept the servers busy for good

**Found by** a tester, a model, at `b081fdbd`.

**How it showed.** With 3,000 quotas and 64 partitions, restarted servers used every core with no load, and a full quota took files for over 20 s.

**Cause.** Each partition checked its copy of each state in a transaction of its own, all under one deadline, and began again if any was late. Each try also had the partition's own quotas announced afresh, and one that had just filled waited behind those.

**Fix.** Copies are compared in bulk, with one scan for each pair of partitions, and only those that differ are written. A quota whose total has moved is judged apart from those that are only reviewed. A partition's news and a quota's gauges are changed in place, where each change had cost as much as all the quotas.

These are single runs of the script, with 64 partitions, round trips of 2 ms and three shared cores. It looks 30 s after the restarted servers are well.

| Quotas | Reads a second | Cores | A full quota took files for |
|---|---|---|---|
| 1,000 | 0 | 0.1 | 1.0 s |
| 10,000 | 0 | 0.1 | 0.9 s |

**Test.** `TestThousandsOfQuotasComeToRestAfterARestartAndDelayNoneThatFills`, and `many-quotas-let-servers-come-to-rest`.

**Siblings.** `quota list` climbed from every quota in turn. It now reads 128 at once, and each ancestor once.
