# Making the main job's load as hard as a farm

`bench render` read 12 MB of inputs that never changed, and never looked at its output directories. Any cache would have held all of it, with no recall.
[docs/benchmarks.md](../../docs/benchmarks.md#the-loads) describes today's load. Figures from the earlier one do not compare with it. The choices below were made by argument, not by timing each.

| Question | Chosen | Rejected |
|---|---|---|
| Where tiles go | In place of one of the two whole reads, so that four calls in five are still look-ups | An eleventh call, which changes the job |
| The textures' default size | 1 GiB, shrunk to the room, the rate and the time before `--start`, and recorded in the result | Always 1 GiB, which fails on small disks and with a start three seconds away |
| How copies agree on that size | Copy 0 decides, and the others `stat` one texture | Each works it out, though free room and the time differ between them |
| Seeing a stale `stat` | Each version of an input has a size of its own | `jobstart`'s versions, which all have one size |
| Checking a listing while others write | Exactly the thread's own names, less those on which a call has failed | A shared record of all names, which needs a lock and cannot span machines |
| What victims hold | A half-written file at all times, replaced after 2 s | Replacing after each strike, which misses faults that something else injects |
| How that file is replaced | By rename | In place: a victim that was paused and not fenced may then rightly overwrite it, so nothing could be checked |

## Misses

- Textures are never replaced, and inputs only by rename.
- A copy sees staleness only in the inputs that it replaces itself.
- `trees` runs only through mounts, and without faults.
- There is no load of real programs.
