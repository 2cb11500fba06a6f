# Calls that still say more than they do

`5db55e1f` built a remedy for each of the first two, and `fd0b3ab2` took them back. Each made its case hold. Every set-up has both bugs.

- `allocated-space-can-be-written`. A cure needs room that a file owns, through restarts and rebuilds, and credit belongs to an epoch. That was not built.
  The refusal was: `EOPNOTSUPP`. It failed every `fallocate -l`. `posix_fallocate` of 64 MiB took 3.3 s against 2 ms, since the C library then writes a byte to each block.
  That reserves nothing here either, and can overwrite another node's bytes. A refusal of only what [cannot fit](open-fallocate-takes-more-than-the-disks-hold.md) was undone too.
- `offset-of-an-append-is-true`. In Linux 6.12, `generic_write_checks` takes the offset from the kernel's size before any request, the reply has only a count, and `fuse_file_llseek` makes no request for `SEEK_CUR`.
  The attempt kept that size fresh, as for readers. With 0.2 s between turns, 0 of 40 offsets were wrong. With no pause, 39 were. So it only hid the race.
  No reply can have the call restarted: `fuse_dev_do_write` rejects those errors. To refuse an append at an old size would fail every shared log. Under `flock` the offsets are true.
- `nfs-lost-lock-bars-no-other-workstation`. One process serves all workstations, and no request says which. To exempt it would let the one that lost its lock write on.
