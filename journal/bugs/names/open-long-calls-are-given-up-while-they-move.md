# Long calls are given up while they make progress

**Found by** independent records of calls, on an overloaded machine. `252704b` has both.

**A rejoin** (`busy-mount-rejoins-own-pid-ns`). A mount that cannot see its callers waits for hundreds of rounds of answers before it rejoins (`fusedev/drain.go`). With no cache, servers 75 ms away and four processes that only look for names, that takes over a minute.
By the code, `rejoinPatience` then cancels the drain, and the next rejoin starts at the first round. So the mount stays held while those processes run. Without them it rejoins in a second.
The drain could go on after the command has given up, for the next to join. That was not tried, since a mistake there lets an old call cross a fence.

**A read** (`read-outlasts-the-patience-while-it-moves`). One read of 6,000 extents gave `EIO`, with `--patience 3s` and block servers 10 ms away. With the default patience it gave the right bytes.
The whole read had one deadline. It is fixed: see [ordinary-programs.md](../../decisions/ordinary-programs.md).
