# An NFS listing fails after another node has moved the directory

**Found by** an independent test of gateways: `nfs-lists-a-directory-that-another-node-moved`.

**Cause.** NFS-Ganesha 4.3 keeps a directory's parent (`mdc_get_parent`), and fails a listing of NFS 3 if that has gone. Its VFS module has no setting that lets the parent expire. An export of ext4 does the same.

**Tried.** `DisableReaddirPlus` did not cure it, nor did having the kernel's ".." follow the move, since the server does not ask. To honour the handle of a removed directory would hide every removal from its clients.
