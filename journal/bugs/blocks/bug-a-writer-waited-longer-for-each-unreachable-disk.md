# A writer waited longer for each disk that it could not reach

## Found by

An independent test of the block servers.

## How it showed

There were two racks, and nodes lost their route to a host with twelve of one rack's sixteen disks. Some took up to a minute to write 30 KB, or failed.

## Cause

With as many racks as copies the leader cannot leave out the whole rack, so a writer tries its servers in turn. Its patience doubled with each failure, as if the piece were slow, until each server cost it 5 s.

## Fix

A server that the piece has not tried before, and from which not a byte arrives, counts only an eighth towards a doubling.

## Test

`TestAWriterSoonPassesManyServersThatItCannotReach` in `data`, and the case `writer-leaves-a-host-of-two-racks`.

## Cost

A node whose own link is so slow that it hears nothing for 0.7 s tries more servers before it waits longer. No format or protocol changed.
