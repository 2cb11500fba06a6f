# What was put down to the kernel, to other programs or to the design

A reviewer, a model, doubted that these could not be mended. This is how each ended. *Tried* means that something was built and run. *Read only* means that nothing was, and the reason is an argument.

| Item | End | How |
|---|---|---|
| One `sendfile` mixes two writes on Linux 7.3 | [Fixed in part](../bugs/reads/bug-a-sendfile-went-on-after-its-pages-were-dropped.md) | The old proof missed that a step after a change must load a page. Left: another thread loads that page first. |
| A leader answers though replicas differ, and none has a majority | [Fixed in part](../bugs/store/bug-a-leader-answered-from-a-disputed-state.md) | It answers no read once a comparison has found that. Left: the time until the comparison. |
| Exact copies of block disks take the only copies of new files | [Fixed on a bare mount point](../bugs/blocks/bug-an-exact-copy-on-a-bare-mount-point-was-trusted.md). Elsewhere [tried, and failed](../bugs/store/open-old-disks-that-are-still-believed.md#block-disks-that-go-back-by-under-a-second). | To distrust every copied file made the case hold, and stopped all writes for good after a move that was meant. |
| An overwrite of very many extents first moves the mtime, and fills holes | [The mtime is fixed](../bugs/writes/bug-a-join-of-extents-moved-the-mtime.md). The holes were read only. | To fill them is what makes the extents fewer. |
| An unseen `access` or `chdir` allows a squashed root everything | [Fixed for 32-bit programs](../bugs/permissions/bug-a-32-bit-program-passed-a-squashed-roots-checks.md) | io_uring has neither call. Left: a process that a security module hides. |
| A write lease excludes no other node | Tried, and not kept | In a guest with Linux 6.1, `write-lease-excludes` held with `fs.leases-enable=0`, and with a BPF hook on `file_fcntl` that refuses `F_SETLEASE` on one superblock. So a refusal is possible. But the first changes the whole machine, and the second loads a program into its kernel, which must declare the GPL and runs at every `fcntl` there. Neither gives a lease that works. |
| A directory's lock excludes no other node | Tried, and not kept | In that guest `directory-lock-excludes` held with a BPF hook on `file_lock`. It has the same price, and fails `flock DIR` even where one node alone uses the directory. |
| An append's offset omits other nodes' appends | Tried, and failed | With `FOPEN_NONSEEKABLE` on `O_APPEND` files the case got an error in place of a wrong offset. So did Python's `tell` on a log that one node alone writes. |
| An `unlink` from before a fence once removed a later frame | Tried, and not reproduced | `TestACallFromBeforeAFenceFailsHoweverSoonTheMountRejoins` passed 64 of 64 runs, eight at a time on four cores beside 60 busy loops. The cause is still unknown. |
| `getcwd` is stale after another node's move | Read only | We found no gap in [the proof](what-the-kernel-decides.md#getcwd). |
| Maps and `sendfile` see an append up to 1 s late, and a held mount's maps lag | Read only | Neither asks the mount at the end of a file. Each append would have to wait for every node that has the file open, and a held mount has no epoch under which to hold a delegation. |
| `CAP_DAC_READ_SEARCH` passes through a leased directory | Read only | That is what the capability allows on a local filesystem. The servers are the stricter side. |
| Robust mutexes confuse two nodes' thread IDs | Read only | The C library and the kernel keep the ID in the map, and ask the mount nothing. |
| NFS clients and Samba's mtime can be stale | Not reached | |
| Two Samba gateways both grant an exclusive open | Read only | Samba keeps share modes in its own database. To share that is a feature. |
| A mount's credential reads every file, and acts as any user | Read only | The servers would have to authenticate users, which is a feature. |
| A cut-off server admits a revoked credential | Read only | No message tells it. It would have to refuse everybody whenever it is cut off. |
| The metrics port is open, disks are not encrypted, and the authority cannot be replaced | Read only | Each needs a feature. |
