# The journal

One file for each decision: the problem, the options with their numbers, the choice, and what we got wrong.
[ARCHITECTURE.md](../ARCHITECTURE.md) says how things are now. These say why.

| Metadata | |
|---|---|
| [store.md](store.md) | Why a state machine of our own in many Raft groups, and not etcd |
| [transactions.md](transactions.md) | Why the leader decides a transaction before the log, and how one spans partitions |
| [partitions.md](partitions.md) | What partitions buy, and what they cost |
| [commits.md](commits.md) | Where a commit's time goes, and what shortened it |
| [amnesia.md](amnesia.md) | How a server learns that its disk is old |
| [fencing.md](fencing.md) | Fences, seals, and knowing which files are open |
| [permissions.md](permissions.md) | Why the servers check permissions, and not the kernel |
| [locks.md](locks.md) | Why locks are stored, and what happens when a holder is fenced |

| File data | |
|---|---|
| [arena-layout.md](arena-layout.md) | How arenas lie on the disk |
| [data-path.md](data-path.md) | What a write to a block server costs, and what frames do |
| [healing.md](healing.md) | How block servers are healed |
| [reclaiming.md](reclaiming.md) | Giving space back in seconds, and preferring a leak to a wrong free |
| [checker.md](checker.md) | One set of rules for fsck and the scrubber, and how fast they run |

| Mounts and connections | |
|---|---|
| [caching.md](caching.md) | A cache that is never stale, and what the kernel may keep |
| [shelves.md](shelves.md) | Filling a cold cache, many names at a time |
| [mount.md](mount.md) | What a file costs in the kernel |
| [look-ups.md](look-ups.md) | Answering the look-up before a change, and why the names of files are not lent |
| [write-atomicity.md](write-atomicity.md) | Finding the end of a `write` that the kernel has cut into parts |
| [cpu-per-call.md](cpu-per-call.md) | What a call costs in CPU, and which savings we left |
| [rpc.md](rpc.md) | Which library carries calls |
| [credentials.md](credentials.md) | Roles, revocation, and floods of strangers |
| [overload.md](overload.md) | Too much load, and one runaway node |

| Measuring it and breaking it | |
|---|---|
| [baseline.md](baseline.md) | The first whole version, against which later figures are read |
| [speed.md](speed.md) | The bottleneck as it moved, on one machine |
| [scale.md](scale.md) | What changed on separate machines |
| [judges.md](judges.md) | One load and one judge, for the simulation and the torture |
| [torture.md](torture.md) | Faults on real processes, on a network that is all loopback |
| [reviews.md](reviews.md) | A second reading of the protocols, and of every test that its author changed |
| [bugs.md](bugs.md) | Every bug that testing found: symptom, cause and fix |
