# Who checks permissions

**Choice:** we do, in `internal/access`, inside the transaction that the call makes anyway.
That proved not to be enough, and [the kernel now checks too](../bugs/permissions/bug-the-kernel-checked-no-permission.md).

## The problem

With the mount option `default_permissions` the kernel checks modes itself, and gets every corner of POSIX right for free.
But it checks against attributes that it has cached. We let it cache nothing by timeout alone, so it would send a `GETATTR`
for each directory of a path before each `LOOKUP`, on paths 6 to 10 deep. It would also check at one moment and ask for the
change at another, so a `chmod` on another node could slip between, and the servers would enforce nothing: neither a
read-only credential nor root squashing could be left to the node that they restrain.

We did not time that option. The count of calls was enough.

## What it took

Each rule already reads the inodes that its permissions depend on, so checking costs no read and no round trip. The rules are
pure functions of an `Attr` and a `Caller`, which lets a mount apply the same ones to what it has cached.

FUSE sends a user and one group. The other groups have to be read from `/proc`, at three system calls a time.
So a rule asks for them, with `ErrNeedGroups`, only if they would change its answer: the caller is neither root, nor the owner,
nor in the group by its main one, and the mode treats the group and others differently. A test tries every mode and holds the
rules to exactly that. The price is a second round trip for each call in a directory that is shared through a supplementary group.

## What we got wrong

pjdfstest passed whole at its first run, 8,798 of 8,798, and we took the rules to be done. Then the comparison with ext4 in
`internal/posix`, which makes random calls as four users, failed on three of its first four seeds. It found:

- **Anyone could link to anyone's file.** We had expected the kernel to apply `fs.protected_hardlinks`, as it is not a filesystem's
  rule. It does, but by asking the filesystem whether the caller may read and write, and FUSE always says yes.
- **Setuid outlived a write.** It was cleared when the bytes were published, in the name of whoever had written last. A user's write
  and then one by root left the user's bytes in a setuid program. The mount now clears the bits before it takes the write.
- **Setgid without group execution survived a write by an outsider.** We had the rule that Linux had before 6.2.
- The kernel looks at a node's type before it asks us, so a call with two faults can report the other one. That stays.
  The test accepts it only if the local filesystem reports the same fault to root.

It also showed that the kernel hides the sticky bit from its own `fs.protected_symlinks` on such a mount. We cannot make up for
that, because a `READLINK` does not say whether the link is being followed. `docs/posix.md` says so.
