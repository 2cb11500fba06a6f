# The journal

One file for each decision: the problem, the options with their numbers, the choice, and what we got wrong.
[ARCHITECTURE.md](../ARCHITECTURE.md) says how things are now. These say why.

| Metadata | |
|---|---|
| [store.md](decisions/store.md) | Why a state machine of our own in many Raft groups, and not etcd |
| [transactions.md](decisions/transactions.md) | Why the leader decides a transaction before the log, and how one spans partitions |
| [partitions.md](decisions/partitions.md) | What partitions buy, and what they cost |
| [commits.md](decisions/commits.md) | Where a commit's time goes, and what shortened it |
| [admission.md](decisions/admission.md) | Why a leader admits changes in batches, and what that gives one busy directory |
| [amnesia.md](decisions/amnesia.md) | How a server learns that its disk is old |
| [founding-and-restoring.md](decisions/founding-and-restoring.md) | Why founding and restoring are commands, boots in place of clocks, and where rows are migrated |
| [fencing.md](decisions/fencing.md) | Fences, seals, and knowing which files are open |
| [fence-numbers.md](decisions/fence-numbers.md) | Ordering fences, rejoins and releases, and knowing which mounts are held |
| [permissions.md](decisions/permissions.md) | Why the servers check permissions |
| [acls.md](decisions/acls.md) | Where ACLs are stored, and what the kernel charges for them |
| [trash.md](decisions/trash.md) | Where deleted names are kept, and how a policy is inherited without a round trip |
| [locks.md](decisions/locks.md) | Why locks are stored, and what happens when a holder is fenced |

| File data | |
|---|---|
| [arena-layout.md](decisions/arena-layout.md) | How arenas lie on the disk |
| [data-path.md](decisions/data-path.md) | What a write to a block server costs, and what frames do |
| [credit.md](decisions/credit.md) | Promising room before `write` accepts bytes |
| [healing.md](decisions/healing.md) | How block servers are healed |
| [reclaiming.md](decisions/reclaiming.md) | Giving space back in seconds, and preferring a leak to a wrong free |
| [backup.md](decisions/backup.md) | One moment of every disk, which can be copied while the farm runs |
| [checker.md](decisions/checker.md) | One set of rules for fsck and the scrubber, and how fast they run |

| Mounts and connections | |
|---|---|
| [caching.md](decisions/caching.md) | A cache that is never stale, and what the kernel may keep |
| [delegations.md](decisions/delegations.md) | Why delegations are stored, who must hold one, and when one is taken away |
| [older-kernels.md](decisions/older-kernels.md) | What goes wrong where reads and writes use the kernel's pages |
| [deaths-that-a-map-must-hear-of.md](decisions/deaths-that-a-map-must-hear-of.md) | Why a node's death can fail the healthy users of a shared map |
| [one-record-for-each-file.md](decisions/one-record-for-each-file.md) | How the mount keeps a kernel's pages and sizes to their delegation |
| [shelves.md](decisions/shelves.md) | Filling a cold cache, many names at a time |
| [mount.md](decisions/mount.md) | What a file costs in the kernel |
| [callers.md](decisions/callers.md) | Why programs outside the PID namespace are refused, and how a renamed directory keeps its place |
| [lent-directories.md](decisions/lent-directories.md) | How the kernel keeps the names and attributes of directories, and gives them back without a lock |
| [untraced-callers.md](decisions/untraced-callers.md) | Keeping the bytes of callers whose system calls cannot be read |
| [handles-and-listings.md](decisions/handles-and-listings.md) | File handles that outlast the mount, and listings that end |
| [inputs.md](decisions/inputs.md) | How a mount keeps extents, bytes and listings without further grants |
| [look-ups.md](decisions/look-ups.md) | Look-ups that were once answered by guess, and why the names of files are not lent |
| [write-atomicity.md](decisions/write-atomicity.md) | Finding the end of a `write` that the kernel has cut into parts |
| [ordinary-programs.md](decisions/ordinary-programs.md) | Handled signals, renames before closes, and other losses that needed no race |
| [cpu-per-call.md](decisions/cpu-per-call.md) | What a call costs in CPU, and which savings we left |
| [rpc.md](decisions/rpc.md) | Which library carries calls |
| [credentials.md](decisions/credentials.md) | Roles, revocation, and floods of strangers |
| [overload.md](decisions/overload.md) | Too much load, and one runaway node |

| Measuring it and breaking it | |
|---|---|
| [baseline.md](decisions/baseline.md) | The first whole version, against which later figures are read |
| [speed.md](decisions/speed.md) | The bottleneck as it moved, on one machine |
| [farm-load.md](decisions/farm-load.md) | Making the main job's load as hard as a farm |
| [main-job.md](decisions/main-job.md) | The main job's rate through format 2, and every target that was missed or not attempted |
| [results-of-format-1.md](decisions/results-of-format-1.md) | Older builds beside MooseFS, CephFS and JuiceFS, under the lighter load |
| [scale.md](decisions/scale.md) | What changed on separate machines |
| [judges.md](decisions/judges.md) | One load and one judge, for the simulation and the torture |
| [torture.md](decisions/torture.md) | Faults on real processes, on a network that is all loopback |
| [reviews.md](reviews.md) | A second reading of the protocols, and of every test that its author changed |
| [losses.md](decisions/losses.md) | The losses and wrong answers that were known at `abd52b1`, which came before any speed work |
| [suspected-losses.md](decisions/suspected-losses.md) | Suspected losses in the servers, and what became of each |
| [bugs.md](bugs/before-f7c9a75.md) | The bugs that were found up to `f7c9a75`: symptom, cause and fix |

## Bugs

Each bug since `f7c9a75` has a file, in the folder of its area: [backup](bugs/backup/), [blocks](bugs/blocks/), [fences](bugs/fences/), [gateways](bugs/gateways/), [locks](bugs/locks/), [maps](bugs/maps/), [mounts](bugs/mounts/), [names](bugs/names/), [permissions](bugs/permissions/), [reads](bugs/reads/), [security](bugs/security/), [store](bugs/store/), [trash](bugs/trash/), [writes](bugs/writes/).
[costs.md](costs.md) has what the fixes cost, and [fault-tests.md](fault-tests.md) the fault tests that failed or were changed meanwhile.
