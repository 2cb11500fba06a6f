# A clean stop lost what had been stored to memory maps

## Found by

An independent test of the mount.

## How it showed

A task stored 1 MiB through a mapping, and 5 s later its mount got SIGTERM. None of the bytes were published.

## Cause

The mount detached by force while the pages were dirty in the kernel, which then discards them.

## Fix

Before it detaches, the mount has the kernel write back the pages of every file that may be mapped for writing. It waits 5 s at most, and logs a warning if that was
too little. A mount that has already been unmounted lazily cannot reach its files, and does not do this.

## Test

`TestStoppingAMountPublishesWhatWasStoredToAMap` in `internal/mount`, and `cases/maps/sigterm-publishes-mapped-stores`.

## Cost

A stop can take 5 s longer, if maps are dirty or no server answers.
