# A process that had lost its lock read the next holder's half-done work

## Found by

An independent test of locks.

## How it showed

A mount that was cut off only from the leader of partition 0 was fenced, and could not hear of it. A process there went on reading under its
shared lock, and got torn bytes for 10 s (`cases/locks/lost-lock-bars-reads`).

## Cause

Reads carry no epoch, and only a renewal or a change told the mount of its fence.

## Fix

While the mount holds a lock on a file, it shows no new version of it until the file's own partition has accepted a change that does
nothing (`confirmLocks`). Such a file's attributes are not lent to the kernel, so each read asks the mount, even if its pages are cached.

## Test

`TestAProcessThatHasLostItsLockIsNotShownTheNextHoldersBytes`.

## Cost

One more commit for the first read of each version of a locked file, and a request to the mount for every read of one.
