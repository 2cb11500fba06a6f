# One read mixed two states of a file

## Found by

An independent test of the mount.

## How it showed

A node rewrote a file of 100 bytes with one `pwrite`, a byte longer each time. 4% of another node's reads gave the old bytes and then one new byte. So did reads over more than 1,024 extents.

## Cause

A read fetched the bytes of one window of the extent map, and then planned the rest from whatever version the mount knew by then.

## Fix

The whole read is planned before any byte is fetched. If the version moved meanwhile, the older part is planned again, and the read starts over unless that is the same (`client/read.go`).
So a log that only grows is never read twice.

## Test

`TestOneReadSeesOneState`, and `cases/reads/one-read-sees-one-state`.

## Cost

A read of more than 1,024 extents that are overwritten all the while can take several tries, up to `--patience`.
