# Calls that still say more than they do

For each, a cure and a refusal were weighed by reading. None of them was built.

- `allocated-space-can-be-written`. A cure needs room that a file owns, through restarts and rebuilds, and credit belongs to an epoch.
  `EOPNOTSUPP` would fail every `fallocate -l`. The C library would then write a byte to each block, which reserves nothing here either, and can overwrite another node's bytes.
- `offset-of-an-append-is-true`. The kernel takes the offset from its own size before it makes any request, and the reply has only a count.
  To keep that size fresh narrows the race and does not end it. To refuse an append at an old size would fail every shared log.
- `lost-lock-bars-sendfile-after-a-rejoin`. To refuse the rejoin would keep a whole node read-only for one idle process. A cure needs a second inode in the kernel for new opens, with pages of its own.
- `nfs-lost-lock-bars-no-other-workstation`. One process serves all workstations, and no request says which. To exempt it would let the one that lost its lock write on.
