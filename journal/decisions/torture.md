# How the torture is built

## Cutting a network that is all loopback

Every node of a local cluster calls from 127.0.0.1 and a random port, so a firewall cannot tell whose packet it sees.

| Option | |
|---|---|
| A network namespace for each node | Needs root, and cannot take over a cluster that `up` has already made. Delay needs `netem`, which the kernel that we test on lacks. |
| Switches inside `wire` | They would be in the released program, and would test none of TCP's own behaviour. |
| A relay for each pair of nodes | Needs nothing. Each pair gets a port, which a firewall can then match. |

We took relays, and both kinds of cut, because they are different faults. When packets are dropped, a sender that gives up takes its bytes with it. A relay
that holds bytes has already acknowledged them, and delivers them after their sender is dead or fenced, which is the write that fencing exists for. Dropping one
direction's packets also stops the other's acknowledgements, so only a hold is truly one-way.

## The load has a process of its own

A process that forks while it has a file open on a mount makes its child close that file, and FUSE sends a `FLUSH`. That publishes a half-written file behind the
record's back, and hangs if the mount is paused. The torture forks all the time. And a thread inside a request that a broken mount never answers cannot even be
killed. So the load and its record live in a child, and the torture only waits for it, with a limit.

## Storms and rounds

Faults that come at a steady rate would always excuse something, and never leave the cluster whole enough to lose a disk safely. So they come in storms, with a breath
between, and a storm that loses a disk first waits for the last one to be mended. Rounds of a minute, each judged and then deleted, keep an hour's run as small as a minute's.

## Disks that fail under a real process

| Option | |
|---|---|
| A small tmpfs for each server | Needs root, has no sync to fail or slow, and is left mounted by a run that is killed. |
| ext4 on a loop device | Its errors are the most real, but it needs root too, and a frozen one that is left behind hangs whoever touches it. |
| Switches in the servers | They would be in the released program. |
| The server's own directory, shown through FUSE | Needs nothing that a mount does not, and sees every write. |

We took FUSE (`torture/drive`), and built no other. The mount is detached at once and reached through `/proc`, so nothing outlives the run. Because it
sees what goes into the log, `mid-commit` can strike at a named step. The price is that full and failing disks are our imitation of them. The runbooks were tried on
real ones: tmpfs filled to the last byte, and a loop device.

## A clock that jumps

Setting the machine's clock would hit every process on it. Time namespaces cannot move the wall clock, and `LD_PRELOAD` does nothing to a static Go program.
So the torture patches `clock_gettime` in one mount's vDSO (`torture/clock`). We first moved the steady clock as well, and took that out: the kernel's timeouts would not
move with it, which no real machine does. When both jump together the machine has been frozen, and that is `pause`.

## Stricter than the promises

The promises allow `fsck --repair` to find leaked space after a crash. The design says that a fence reclaims it with no repair, so the torture fails on any finding at all.

## Can it fail?

We built the program with one safeguard patched out at a time, through `go build -overlay`, and ran seed 1. One run each, by hand:

| Without | What the torture said |
|---|---|
| The retry record | In the first round: the main job got `EINVAL` from two closes whose publications were sent twice. |
| The epoch check | In the second round: a cut-off mount's rename took effect and reported `ENOENT`, which no order of calls explains. |
| Recalling grants | Before the first fault: a directory that had just been made was missing. |

The same seed passes with nothing patched out. A missing sync is beyond it, since SIGKILL loses nothing that was written. The token check and the drain were not tried
here. `internal/sim/sabotage` takes out those three, and the first two above, in every CI run.

The audit's findings were tried in the same way, when their cases were added:

| Without | Runs that it failed | What the torture said |
|---|---|---|
| Withholding a dropped copy's chunks (package `block` of `dae264d`) | 10 of 10, with `rot-journal` alone, each at its first fault | The scrubber found bad copies |
| A `stat`'s wait for a truncation | 2 of 2 that reached a verdict | `stat` showed a size that had been replaced |
| A new node id for a directory that is found under a new name | 2 of 2 | Both renames succeeded |
| Showing a create's retry the link, and following it | 2 of 2 | `ESTALE` |
| Presuming a rename's source only if its target is free | 2 of 2 | `EISDIR` |

The duel of two renames at first passed without its safeguard, and so did the directed tests. On a plain path the look-up of the target is a [prelude](look-ups.md), which never meets the moved directory.
Half of those duels, and a new test, now spell the target with `..`.

`rot` could not hold the first of these, since it must excuse bad copies. `rot-journal` touches no data, so it need not. It reads the journal's format for itself, and a test fails if it finds no frame to spoil.
It is sharpest early in a round. In one run without the fix it came a minute in, its drains took 21 s, and it found nothing. We think that compaction had by then replaced the pieces at risk.

## A wrong guess

That the first bugs would be in fencing or in Raft. The first three were all between the mount and the kernel or its FUSE library, and two needed no fault ([bugs.md](../bugs/before-f7c9a75.md)).
The simulation has no kernel, and could have found none of them.
