# One table of the kernel's names

## The problem

A review counted five tables and five routines that move a name. Directories and files' links had three maps by place under two locks, and a directory's node had four flags for where it was.
Each routine had its own table of moves under way, its own retries, and its own table of helper threads.

## What we did

- `dentry.Nodes` has one record for each place, with its directories and its file. A rename or a removal changes it in one call.
- A node has one state: placed, vacated, moving, aside or dead. Parked is a place in the lobby. Whether it has submounts is a fact beside the state, so that stays a flag.
- `relocate` runs every move, from one table of rules. One table says how a helper thread is answered.
- `dentry/check_test.go` checks the invariants after every step of random orders of events.

**It saved no lines.** The review expected 700 to go. What the five routines shared was about 100 lines, and the rest is what differs: which lock stops each, and what the kernel must be told.
Pins and departures remain, since they record renames and not names. To merge those two would let a later rename overwrite what an earlier one's late check needs, so it was not tried.

## What the cases showed

Allowing a directory only one open node at first broke two cases.

| Case | Cause | Fix |
|---|---|---|
| `swapped-directory-outlasts-an-rmdir` | An `rmdir` took every node that had lately had its name for dead, and a dead one that was open barred the new one. | The caller's own look-up says which node the kernel has. |
| `moved-directories-give-no-errors`, in 3 runs of 9 | Both tries of an open met the other node open. | The second try waits for its close. 12 runs of 12 then held. |
