# Closing the known losses

Speed work waits until every known loss and wrong answer is closed. This is the list at `abd52b1`, by lane.
Hangs, slowness and missing features are not on it.

| Lane | Losses and wrong answers |
|---|---|
| Mount: delegations | Every listed case of stale pages and sizes (`store-*`, `stored-zeros-*`, `sendfile-*`, `killed-tasks-*`, `map-has-*`, `pages-show-*`, `one-read-*`, `direct-read-*`, `msync-*`, `failed-msync-*`, `synced-copy-*`, `whole-append-*`, `killed-writev-*`, `cut-off-*`, `lost-lock-bars-sendfile-*`); SQLite in WAL mode and LMDB; zeros for a follower before Linux 6.6; `syncfs` without a loop device |
| Mount: callers | The 22 cases of unseen callers; `RWF_APPEND` through io_uring; locks on directories and write leases; `getcwd`; unseen submounts; `rmdir` beside swaps; a new owner's `chmod` |
| Mount: ordinary programs | A handled signal; a rename before the close; setuid after a write; go-fuse's reserved name; `atime` options; an aborted connection; `SIGHUP`; a long read's false `EIO`; maps beyond `--memory` |
| Store | No format number; a start that founds; old disks of all witnesses; fast clocks; rows without checksums; a damaged revocation note; `release` and `rejoin` ordered by age; a backup of block servers in turn |
| Blocks | A full disk that takes writes; `df`; a signed device taken for blank; the label's page; three kinds of damage that defeat the checker, and two that it does not report; the first wave of fences raises no alert |
| Namespace | ACLs dropped in silence |
