# A forced unmount published part of a write

## Found by

`TestUnmountingInTheMiddleOfAWritePublishesNoPartOfIt`, once, on a saturated machine.

## How it showed

A file that was written 8 MiB at a call ended one part, 1,044,481 bytes, into its second call.

## Cause

By reading: the mount had a part in hand when the kernel was cut off. The caller returned, so its count of
finished calls moved before the mount read it. The part then seemed to begin a new call, and the one before it to be whole.

## Fix

A part is refused if the connection has ended by the time that `/proc` has been read.

## Test

The same test, which meets the race only by chance.

## Cost

One `poll` for each write.
