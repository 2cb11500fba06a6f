# A page that was refused after a fence failed a later task

## Found by

An independent test of the mount.

## How it showed

A task with dirty mapped pages was fenced and killed. After the rejoin, the next task to write or read the file got `EIO`, on a healthy mount.

## Cause

The kernel keeps a failed write-back on the inode, and gives it to the next direct read, direct write or close, whoever makes it.

## Fix

The mount notes the files of which it has refused a page. Before it answers the next open of one, a visitor takes the error by opening and closing it.
The kernel's separate note for `fsync` is left alone, since it may be the only report of the lost stores: if nobody has been told, the next `fsync` fails once, as on a local disk.

## Test

`TestAFencedMapsPagesFailNobodyWhoOpensTheFileLater` in `internal/mount`, and `cases/fences/rerun-after-a-fence-gets-no-error`.

## Cost

One more open and close, after a refusal.
