# Ordering fences, rejoins and releases

**The problem.** An order to rejoin carried a date, and the leader inferred which mounts were held from five facts in its memory. Many fixes had landed there, and two cases still left a mount read-only:

| Case | Cause |
|---|---|
| `interrupted-rejoin-leaves-a-mount-listed` | The mount gave up its new epoch and called itself held under it. The leader listed neither epoch until that lease ran out. |
| `release-follows-a-fence-under-a-long-lease` | The command waited 1.5 s for mounts to name themselves. An idle one hears of its fence only at its next renewal. |

**What is stored now.**

- One record for each name that an administrator has fenced, with a number. A join must quote it. Each leader draws from its own range, so a number is not given again after its record has been dropped.
- An epoch names the one that it follows, until its mount says that it takes changes. So a new leader knows who is still rejoining, and `awaitsRelease` (`lease/list.go`) has three cases.

A mount that calls its own live epoch held has given it up, so the leader ends it. The list marks a fenced epoch whose next renewal is not yet overdue, and a release waits for those.

**Options that lost.**

| | Why |
|---|---|
| One counter for all fences, so that a release quotes one number | Every lease that runs out would write it, and a network outage ends hundreds at once. |
| Raising the name's number at every fence | A mount could keep another credential's mount of that name out, by replacing itself again and again. An order names its epoch, so that epoch's own fence needs no number. |
| Storing "held" from the fence on | Most fenced mounts are dead, and `release --all` would wait for them. Only a mount can show that it runs. |

**A miss.** We expected the numbers to replace the ages of fences, and to delete 300 lines. They cannot: `paddock rejoin` may be run on a node that reaches no server, and learns
a number only after the fence that should overrule it. Only a comparison of ages orders those two. The code is about as long as before.

**Cost.** One more commit for each rejoin. A release that follows the fence of a dead mount waits for a tenth of the lease and 3 s.
