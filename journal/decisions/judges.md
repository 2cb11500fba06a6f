# The judges

## One load and one judge, for two harnesses

Real processes cannot lose power, and a simulation has no kernel. So there are two harnesses, and they share everything that decides
what is right (`internal/history`). A second judge would have had bugs of its own.

## Making histories that can be checked

Checking linearizability is exponential in the calls that overlap, and a call whose outcome is unknown overlaps all that follow it.
One model of the whole tree was never tried. Instead:

- **Rooms.** Each workload plays in a directory of its own, and moves on after 500 calls or 5 unknown outcomes. The check then grows with the
  length of the run and no faster.
- **Calls that are one step.** `link`, `chmod` and a read are each a look-up and then something else, even on ext4. So links are made from
  private names, only one worker changes a file's mode, and a file is finished before it gets a shared name. Its bytes then say which file it is.
- **Bytes that name their write.** Each word of a write gives back its number and length, so a reader can say whose bytes it got, and whether it got all.
- **Logs need no search.** The longest read gives the order of the appends, and the model's state is a count.

A fence is invisible to linearizability: a zombie whose `close` succeeds late is merely a slow call. So the harness polls the list of epochs, and a write
must take effect before the fence of the epoch that opened its file.

## A cheap schedule

Each schedule is a process. It starts quickly, a panic cannot take other seeds with it, and Pebble's pools cannot carry a channel from one bubble
to the next. Workers rest for 2 s between steps, and are all woken just before each fault and just after it, so most calls are made when it matters.
A schedule's profile is flat, and most of it is messages and the Go runtime.

Each schedule draws on only a few kinds of fault. With all kinds at once, some mount is always hurt, and nearly every error would be excused.

**What failed.** Making every sync of Pebble's journal take virtual time hung 7 scenarios and 3 schedules of the first 100. Pebble closes its journal under a mutex, and
a goroutine that waits for a mutex stops the clock. Only the syncs of commits take time now.

**A wrong guess.** After 3,000 clean schedules we thought the faults reached everything. Coverage of 700 more showed that no Raft log had ever been cut, no arena
compacted and no file truncated. Small disks, an ambush of the compactor and the `edits` workload were added. The block server's rewriting of its
journal is still beyond a schedule's length, and has a test of its own.

## Can they fail?

`internal/sim/sabotage` builds the simulation eight times, each with one safeguard patched out through the compiler's `-overlay`. A build tag would have
left a switch in the source. Each must fail a named scenario, and the seeded schedules too. In one run:

| Taken out | Schedules that failed | How |
|---|---|---|
| The retry record | 10 of 29 | A create meets its own file |
| The token check | 8 of 70 | A block server writes under a token whose end it has confirmed |
| The drain | 8 of 70 | The same |
| The block server's sync | 9 of 100 | Confirmed bytes cannot be read |
| The metadata server's sync | 10 of 129 | A confirmed name is missing |
| The epoch check | 8 of 217 | A fenced epoch's call takes effect, late or twice |
| The recall from a shelf | 8 of 18 | A replaced file is still read |
| The recall of a complete directory | 8 of 11 | A new name is still missing |

This found two faults in the judges themselves.

- No application can see the token check or the drain go. A zombie's bytes land where nothing refers to them, and the store's fence keeps it so. The
  simulation now listens to the block servers, and holds them to what they confirmed.
- The scenario for a late publication passed without the epoch check. Its zombie was killed first, and a server drops the calls of a connection that has closed.
  The zombie now lives, and each refusal must be the fence's.

## Blind spots

An independent test gave the judge five bad histories that it passed.

| History | Now |
|---|---|
| A read beside its own mount's write gets zeros, or misses another's closed write | If it saw only published writes it is judged like any read. Otherwise it must have no zeros, and in a log every write that was confirmed before it. Those reads are not counted as judged. |
| Every move of a directory gives `ESTALE` | Twenty in a room where nothing changed are a violation. Fewer, or those beside changes, still pass. |
| A fenced node's call lands under its next epoch | A violation. |
| Two renames of one file both win, when the torture is not run as root | Still allowed there, since that bug is open where a mount cannot trace its callers. |
| A healthy mount hangs beside faults that do not concern it | Still allowed while any fault lasts. The bounds of 2 s and 15 s are not held on real mounts, since a starved machine breaks them. |

It also found two changes that had eased the simulation unrecorded. `839853b` had stopped counting each partition's replicas in the test of health, and that is restored.
`RemoveEverything` sleeps out the cache's window before it deletes, because its mount gives up sooner than a dead reader's grants end. That stays: the wait is by design.

## The model

`model/fence.pml` has two epochs, two partitions, two copies, two leaders, a sweep, and power loss on each block server. Spin finds no
violation in its 3,535,565 states, and one in each of six variants that lack a safeguard. It is a model of the design: nothing ties it to the code.

[bugs.md](../bugs/before-f7c9a75.md) lists what the judges have found.
