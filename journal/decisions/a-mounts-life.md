# A mount's end, and its coming back

A mount could end by SIGTERM, an unmount, an abort or a kill, and each took its steps in its own order. Five scripts showed stale maps, frames on the local disk, and a hold that a restart lifted.

**The rule:** a mount stops lending, has the pages dropped, ends the connection, and only then gives its epoch back. Its place gives errors or waits until a successor serves. No automatic restart lifts a hold.

## The hold

A process cannot see whether a person or a supervisor started it, and the manual promises that mounting by hand lets a node in.

| Option | Outcome |
|---|---|
| Start held over any dead mount that was fenced | Not built. Every crash is a fence after 10 s, so a restart by hand would be held. And an idle automount leaves no dead mount. |
| The same, for an administrator's fences only | Not built. A mount that was held because its lease had run out would be let in. |
| Judge by the name's last epoch, with no state on the node | Not built. The record goes after an hour, and nothing tells a reboot, which ends the tasks, from a restart. |
| Ask whether the old epoch stands, and then join | Not built. A fence can come between the two. |
| **The supervisor says `--supervised`. Every mount notes its epoch, nonce and fence number in `/run`, and the transaction that admits a restart judges those.** | Exact. Nothing new is stored on the servers, and the join is an ordinary rejoin with one more condition. |

The successor shares its predecessor's nonce, so that a restart which dies during its join is a repeated request. Two live processes with one nonce could be given one epoch, so the note is locked for as long as its writer runs.

An older server ignores the new field. It refuses such a restart after `paddock fence`, and lets it in after the end of a lease. Servers are upgraded first, so that is seen only while going back.

## The place

| Option | Outcome |
|---|---|
| Unmount the dead mount just before mounting | Not built. It leaves a gap, in which a busy task gets `ENOENT`. |
| **Mount beneath it and unmount the top, or before Linux 6.5 mount on top** | No gap. At most one old mount stays beneath, and goes with the new one. |
| Make the bare directory immutable | Not built. Reads would still get `ENOENT`. |
| Mount the real connection first, and answer once joined | Not built. It would hold up the machine's `sync`, and cannot come before the network in a boot while it also stops before the network. |
| A placeholder that holds look-ups, and answers `ESTALE` once the mount is there | `mkdir` gave the program that error: the kernel does not retry the look-up of a name that is to be made. Waiters also hold the directory's lock. Its one boot under systemd hung, and we did not find out why. |
| **A placeholder that holds the request for its root's ACL** | That comes first in every path, under no lock, and the walk itself is retried. `stat` and `statfs` of the mount point do not wait, so systemd cannot hang there. |

An `open` that waited has used the kernel's one retry, so a race that the mount would have hidden with that retry can give it `ESTALE`.
