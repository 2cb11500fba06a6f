# NFS listings fail beside other nodes' changes

**Found by** an independent test of gateways: `nfs-listing-outlasts-a-rename` and `nfs-lists-a-directory-that-another-node-moved`.

**Cause.** NFS-Ganesha looks up each name that it lists, and fails the listing if one has gone. It also seems to keep a directory's old parent. An export of ext4 shows both, the first far more seldom.

**Tried.** `DisableReaddirPlus` cured neither: 16 of 163 listings failed, against 38 of 580. To have the kernel's ".." follow the move did not cure the second.
