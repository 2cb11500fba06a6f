# Stopping a mount published part of a writev

## Found by

An independent test of the fixes to the mount.

## How it showed

After `SIGTERM`, files ended with the first few hundred buffers of a `writev` of a thousand.

## Cause

A call that the unmount had cut short was dropped only if its last part had the greatest length. A vectored part can be full at any length.

## Fix

Only a short part of a plain `write` or `pwrite` is taken for certainly the last. Before it detaches, the mount waits up to a second to find the ends of finished calls (`client/cutshort.go`).

## Test

`TestStoppingAMountPublishesNoPartOfAWritev`, and `cases/writes/stop-drops-a-writev-whole`.

## Cost

A stop can take a second longer. Where the mount cannot see a writer that is still writing, or is unmounted by force from outside, it also drops the unsynced calls of the last 2 s that it cannot tell from the cut one.
