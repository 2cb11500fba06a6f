# Losses that ordinary programs met

None of these needed a race. Each came from a rule that looked reasonable, and that a local disk does not have.

## Handled signals

`SIGTERM`, `SIGINT`, `SIGHUP` and `SIGQUIT` ended a waiting call even if they were handled. A task that handled the scheduler's notice during a stall of one second
got `EIO`, and lost its checkpoint (`handled-signal-loses-no-output`).

| Option | Verdict |
|---|---|
| Have the kernel restart the call | It accepts no `ERESTARTSYS` in a reply, and `/proc` does not show `SA_RESTART`. |
| Spare only requests that change something | Our first idea. But every create and rename begins with look-ups, and a failed read of a page is a `SIGBUS`. |
| End no call for a handled signal | Right, but a shell that completes a path would ignore Ctrl-C for two minutes of an outage. |
| **The same, but `SIGINT` ends a `stat` of a path** | Chosen. It goes by the system call, not by the request. |

Five cases used a handled signal to make the mount give up a call. They now kill the caller. In four it is a process that shares the case's table of descriptors,
since the close at an ordinary death would hide what they test.

## A name that overtook its bytes

lld renames its output before it closes it (`renamed-open-file-is-whole`). A rename or link now publishes first.

- The request names no inode, and a look-up would add a call to every rename of the main job. The kernel has just made that look-up for the same thread, so its answer is used.
- For a directory, publishing every open file would let one task's full disk or slow stream fail another's rename. Remembering where each file was opened misses other nodes' moves.
  So the servers are asked, once for each file with unpublished bytes, and not at all if there is none.
- Bytes may have been dropped in the background already. There is then nothing to publish, and the rename would put an empty file over the old one. It fails until the writer has been told.

## Setuid bits

The servers cleared them unless the user was 0. They now also hear whether it lacks `CAP_FSETID`: from the kernel's flag for writes, copies and truncations, and from `/proc` for `fallocate` and `chown`, which have none.
Reading the paths showed two more faults. A publication went under its last writer's name, so root's write could carry a user's into a file that another node had just made setuid.
And an overlay asks for the clearing by a `SETATTR` that sets nothing, which we ignored.

## One deadline for a whole read

A read of 6,000 extents outlasted `--patience 3s`, though every server answered. Each finished fetch now renews the deadline. That deadline was also what ended a read that writers
kept overtaking, so restarts have a limit of their own.

## What go-fuse and the kernel did unasked

- go-fuse answers for one name in the root by itself. The name is now escaped on its way past.
- It negotiated passthrough, which costs a level of stacking.
- We expected `FUSE_ABORT_ERROR` to tell an abort from an unmount. But `umount -f` aborts an idle mount too, and that one must not be restarted. The mount looks at whether its place is still its own.
- Handling `SIGHUP` like `SIGTERM` is not enough: the second signal killed the process, and a terminal and its shell each send one.
