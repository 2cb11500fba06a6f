# The journal

Each decision has one file, with the problem, the options and their numbers, the choice, and what we got wrong.
[ARCHITECTURE.md](../ARCHITECTURE.md) says how things are now, and these say why.

| Subject | Decisions |
|---|---|
| The metadata store | [Our own store, and not etcd](decisions/store.md), [transactions](decisions/transactions.md), [partitions](decisions/partitions.md), [where a commit's time goes](decisions/commits.md), [its stages, and the scheduler](decisions/commit-stages.md), [data with its publication](decisions/data-with-publication.md), [rounds, and a commit in one trip](decisions/rounds.md), [batching changes](decisions/admission.md), [overload](decisions/overload.md), [fair admission, slow servers and hedges](decisions/fair-admission.md), [fixed sets](decisions/fixed-sets.md), [power cuts and full disks on a farm](decisions/after-a-power-cut.md), [many mounts](decisions/many-mounts.md), [reads without the mutex](decisions/reads-without-the-mutex.md), [a commit below the store](decisions/below-the-store.md), [queues and processors](decisions/queues-and-processors.md), [what a file asks of its leader](decisions/what-a-file-asks-of-its-leader.md) |
| Old disks and backups | [How a server learns that its disk is old](decisions/amnesia.md), [formatting, restoring and migrating](decisions/founding-and-restoring.md), [backups of a running farm](decisions/backup.md), [bare mount points and last-second snapshots](decisions/first-disks-and-last-seconds.md), [the five that were still believed](decisions/old-disks-each-with-its-end.md) |
| Fences | [Fences and seals](decisions/fencing.md), [ordering fences and rejoins](decisions/fence-numbers.md), [locks](decisions/locks.md), [marking the files that are being written](decisions/write-intent.md), [what a refused move bars](decisions/what-a-refused-move-bars.md), [calls across a fence](decisions/calls-across-a-fence.md), [listing a dead node's files after its fence](decisions/listing-after-the-fence.md) |
| Access | [Why the servers check permissions](decisions/permissions.md), [ACLs](decisions/acls.md), [credentials](decisions/credentials.md), [forgotten revocations](decisions/forgotten-revocations.md), [the library for calls](decisions/rpc.md) |
| Sizes, quotas, snapshots, upgrades | [Totals that no create conflicts on, and limits that drop no write](decisions/sizes-and-quotas.md), [snapshots](decisions/snapshots.md), and [rolling upgrades](decisions/rolling-upgrades.md) |
| The trash | [Where deleted names are kept](decisions/trash.md), [why it no longer gives way on full disks](decisions/trash-keeps-its-time.md) |
| File data | [The layout on disk](decisions/arena-layout.md), [the cost of a write](decisions/data-path.md), [promising room to `write`](decisions/credit.md), [reserving it for `fallocate`](decisions/reservations.md) |
| Upkeep | [Rebuilding copies](decisions/healing.md), [a stored state for each copy](decisions/copy-states.md), [reclaiming space](decisions/reclaiming.md), [orphans without a scan](decisions/extent-digests.md), [compaction beside the data](decisions/compaction-beside-the-data.md), [few sets of servers](decisions/copy-sets.md), [what failures cost at a petabyte](decisions/costs-at-a-petabyte.md), [fsck and the scrubber](decisions/checker.md) |
| Caching | [A cache that is never stale](decisions/caching.md), [filling it in batches](decisions/shelves.md), [fewer calls](decisions/fewer-calls.md), [only the commits](decisions/only-commits.md), [keeping inputs](decisions/inputs.md), [directories in the kernel's cache](decisions/lent-directories.md), [leased names](decisions/leased-names.md), [what waits for a dead reader](decisions/dead-readers.md), [one table of names](decisions/one-table-of-names.md) |
| Pages and maps | [Delegations](decisions/delegations.md), [one record for each file](decisions/one-record-for-each-file.md), [older kernels](decisions/older-kernels.md), [direct reads into a map](decisions/pages-that-leave-unasked.md), [why a node's death can fail a map's other users](decisions/deaths-that-a-map-must-hear-of.md) |
| Callers | [Why every mount needs root](decisions/root-mounts.md), [PID namespaces](decisions/callers.md), [calls that cannot be read](decisions/untraced-callers.md), [finding the end of a `write`](decisions/write-atomicity.md), [calls that come in parts](decisions/calls-in-parts.md), [what a kill leaves behind](decisions/killed-writes.md), [one record of the caller](decisions/caller-record.md), [one state for every read](decisions/one-state-for-every-read.md), [a guard for stopped mounts](decisions/guard.md), [inputs in the page cache](decisions/inputs-in-the-page-cache.md), [cost that follows the bytes](decisions/cost-follows-the-bytes.md), [a cache on the node's disk](decisions/disk-cache.md), [a mount's end and its coming back](decisions/a-mounts-life.md), [three answers from `/proc`](decisions/three-answers-from-proc.md), [signals and early renames](decisions/ordinary-programs.md), [what the kernel decides alone](decisions/what-the-kernel-decides.md), [what was put down to others](decisions/what-was-put-down-to-others.md) |
| Names | [Look-ups](decisions/look-ups.md), [file handles and listings](decisions/handles-and-listings.md), [bind mounts and hard links](decisions/link-serials.md) |
| Speed | [The baseline](decisions/baseline.md), [the bottleneck as it moved](decisions/speed.md), [a file's cost in the kernel](decisions/mount.md), [a call's cost](decisions/cpu-per-call.md), [the load](decisions/farm-load.md), [the main job](decisions/main-job.md), [the account of one file](decisions/account-of-a-file.md), [other filesystems](decisions/results-of-format-1.md), [separate machines](decisions/scale.md), [the requests of a file](decisions/requests-of-a-file.md), [what a request costs](decisions/cost-of-a-request.md), [one busy leader](runs/busy-leader.md) |
| Testing | [The checks in two lanes](decisions/checks.md), [one load and one judge](decisions/judges.md), [faults on real processes](decisions/torture.md), [known losses](decisions/losses.md), [suspected losses](decisions/suspected-losses.md), [the losses that stayed open](decisions/open-losses.md) |

## Records

- **Bugs.** Each since `f7c9a75` has a file, in the folder of its area: [backup](bugs/backup/), [blocks](bugs/blocks/), [fences](bugs/fences/), [gateways](bugs/gateways/), [locks](bugs/locks/), [maps](bugs/maps/), [mounts](bugs/mounts/), [names](bugs/names/), [permissions](bugs/permissions/), [reads](bugs/reads/), [security](bugs/security/), [store](bugs/store/), [trash](bugs/trash/), [writes](bugs/writes/). [The earlier ones](bugs/before-f7c9a75.md) share a file. A name that begins with `open-` was open when it was written, and [the README](../README.md#known-issues) says what is open now.
- **Runs of older commits:** [the torture](runs/torture.md), [the simulation](runs/simulation.md), [beside MooseFS](runs/benchmarks.md), [separate machines](runs/farm.md), [twenty machines](runs/small-farm.md), [the whole farm, and where its time goes](runs/whole-farm.md), [a farm that is hurt at its peak](runs/hurt-farm.md), [older kernels](runs/kernels.md), [the audit](runs/audit.md), [every case at the end of format 6](runs/cases-of-format-6.md), [and near the end of level 2](runs/cases-of-level-2.md).
- [A trial of the manual](runs/newcomer.md) has where a new reader was stuck, and what that changed.
- [recorder-runs.md](recorder-runs.md) has the runs of format 6 under an independent recorder, and [runs/promises.md](runs/promises.md) its verdict on each promise.
- [An outside trial](runs/outside-trial.md) has what a user and operator could break in snapshots, quotas, upgrades, healing and the caches.
- [costs.md](costs.md) has what the fixes cost, [fault-tests.md](fault-tests.md) the fault tests that failed or were changed, and [reviews.md](reviews.md) a second reading of the protocols and of changed tests.
