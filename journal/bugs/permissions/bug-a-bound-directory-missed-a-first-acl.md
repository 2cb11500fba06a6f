# A bound directory missed its first ACL

**Found by** asking whether the fault of [kept ACLs](../../decisions/leased-names.md#acls) also held for the lack of one.

**How it showed.** After `setfacl` on another node, `getxattr` of a bind mount's top said that there was no ACL. We first saw it with the mount stopped, but a running mount did the same.

**Cause.** The kernel remembers that an inode has no ACL with no timeout, and `vfs_get_acl` answers from that without asking for attributes. The mount allowed it for any directory that was not open,
but sent a notice only when a loan was recalled. A directory that was never lent, or whose loan had lapsed, got none.

**Fix, for a mount that runs.** The kernel may remember it only during a loan, which a grant backs. It gets a notice at the recall, or else a quarter of a second after the loan lapses, which is before the grant ends.

**Test.** `idle-directory-shows-a-first-acl`, which failed before for the new and the lapsed directory, and `TestTheKernelForgetsThatADirectoryHasNoACLWhenItsLoanEnds`.

**Cost.** A notice for each check of another user's directory that is not lent, and one when a loan lapses. The ceilings of `TestOrdinaryWorkCostsNoMoreThanItDid` and `acls-cost-a-stranger-no-requests` hold unchanged. It was not timed.

## What was left

[The guard](../../decisions/guard.md) has since closed this, by the third option.

A mount that is stopped, or gets no processor, during such a loan sends no notice. The other node's `setfacl` returns when the grant has run out, and `getxattr` misses the ACL until the mount runs again (`bound-directory-shows-a-first-acl`). None of these was built:

| Option | What stands against it |
|---|---|
| Never let the kernel remember it | This is a whole cure: make `kept` false in `getACL`. Everybody but the owner then pays a request at each step of each path, which `acls-cost-a-stranger-no-requests` forbids. |
| Do that only for the tops of bind mounts | The case would pass, but a bind mount can be made afterwards, and `/proc/self/cwd` needs no look-up either. |
| Have a second process send the notice | It covers `SIGSTOP`, but a frozen cgroup stops both. |
| Refuse a directory's first ACL until each mount that held it has confirmed | Only the rare case pays, with a true error. But servers must remember grants that ran out unconfirmed, across a change of leader, and a dead mount bars first ACLs until it is known to be dead. |
