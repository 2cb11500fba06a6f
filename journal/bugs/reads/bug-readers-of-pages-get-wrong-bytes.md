# Readers of the kernel's pages can get wrong bytes

## Found by

Independent tests of the mount.

## How it showed

- One read of 900 KB gave bytes of two writes, a fifth of the time, while another node rewrote the file.
- On a mount in its own PID namespace, a follower of a log got its own node's `O_SYNC` append where the log has another node's, about once in 700 records.
- A process that had lost its lock got the next holder's bytes by `sendfile`. That has [since been fixed](../locks/bug-a-lost-lock-did-not-bar-sendfile.md).

## Cause

The kernel serves such a reader from pages of different ages, and from those that others have loaded or written, with no request.
`sendfile` and `splice` always use pages. A plain `read` does under `O_SYNC`, and on a file that had lain still if the mount cannot see its opener.

## Fix

None. For `sendfile` and `splice` we know of no way to make the kernel ask. For unseen callers two were tried, and each did worse harm.

| Attempt | Outcome |
|---|---|
| Their reads bypass the pages | The first two are cured. But 54 of 200 synced [reads into a shared map](../maps/bug-a-read-into-a-map-was-lost.md) are lost, where none were. |
| Their `O_SYNC` appends bypass the pages | 316 of 320 appends of 1.2 MB have another node's records inside them, where none had. |

## Test

`cases/reads/one-read-of-pages-sees-one-state` and `cases/follower-gets-the-logs-bytes-own-pid-ns`, which are expected to fail.

## Cost

None.
