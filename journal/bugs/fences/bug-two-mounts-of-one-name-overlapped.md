# Two mounts of one name overlapped, or fenced each other for ever

## Found by

Independent tests of leases and of everyday administration.

## How it showed

- After `umount -l` and a new mount, the old process and the new fenced each other once a second (`cases/mounts/mount-again-after-umount`).
- The earlier mount undid a change of its successor (`cases/fences/replaced-mount-overwrites-nothing`), or was never fenced if the leader changed (`cases/fences/new-mount-fences-the-old`).
- A dead process's request to join arrived late, and fenced a healthy mount (`cases/fences/late-join-fences-nobody`).

## Cause

Any request to join displaced whatever epoch had the name, and was answered before that fence was stored.

## Fix

The earlier epoch is fenced first, and the new one is granted once that is recorded. A request ends only the epoch that it names, which
it learns by asking. A mount that rejoins names its last epoch, and is refused if another process has taken the name and not left.

## Test

`TestAMountStartsOnlyOnceItsPredecessorIsFencedThoughTheLeaderChanges`, `TestAJoinThatArrivesLateFencesNobody`, `TestAMountThatWasReplacedCannotRejoin`.

## Cost

A mount that follows a crashed one cannot start while any partition has no leader. `Join` has version 1. Mounts and servers of version 0 work with it,
and keep the old behaviour.
