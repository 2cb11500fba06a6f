# Rolling upgrades: a level within one format and one protocol

## The problem

Each of the five releases so far raised the format and the protocol, and so stopped 800 nodes. Whatever lets the next one roll must already be in this one, since it is the older of the two programs that will meet.

## What this release had to have

We went through what a newer program cannot supply by itself.

| Need | Could the next release add it alone? | Here |
|---|---|---|
| An old decoder skips new last fields | No | It did already, in all of some 330 structs but `Range` and `Span`. |
| An old leader records which level a mount or a block server has | No. It would drop the field as it stored the record, and `finish` could not tell an old node from a new one that had joined under an old leader. | `Level` in `JoinRequest`, `Epoch`, `RegisterRequest` and `BlockServer` |
| An old metadata server stays out after `finish`, even on an empty disk | Only by a new handshake on every connection | It reads the level before it serves a term, and once after it starts. |
| An old mount, fsck or block server stays out | Yes | It is here all the same: the transaction that lists a node compares the level, so it cannot commit beside `finish`. |

## Options

- **Translate between two protocols.** Not tried. It doubles what must be tested.
- **Stamp every disk in `finish`,** as first designed. Left out: a stamp does not stop an old program on an empty disk, which the stored level does, and a stamp survives a restore that takes the level back.
- **Compare the level in every change.** Left out, since it is a read for each change, and nothing here depends on a level yet. A leader checks once a term.
  That leaves one gap: an old server that is swapped in and elected between the question that `finish` asks it and the commit leads until its term ends.

## What was run

One test rolls three block servers and three metadata servers under a load through two mounts, takes one back, and finishes. It wants `finish` refused for an old server, an old mount and a server that is down, and each kind of old program refused afterwards.
The later build differs only in its level. So no test has yet had a new field meet an old leader.

## Next

`paddock mount --replace` is not built. To mount on top is atomic, but the covered mount can then never be detached, since the new one hangs on it.
`MOVE_MOUNT_BENEATH` solves that from Linux 6.5, and the farm has 5.14 and 6.1. The old process also reaches its own files through the mount point (`mount/routes.go`), which would lead to the new one, and a name has only one live epoch.
This is from reading. Until it is built, a mount is restarted between two tasks.
