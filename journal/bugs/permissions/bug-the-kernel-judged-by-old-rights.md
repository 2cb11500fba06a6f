# The kernel judged by an old ACL or mode

**Found by** an independent test of permissions.

**How it showed.** A right that another node had taken away still worked 12 s later: under a new name, in a watched or busy directory, or beside a writer. `fgetxattr` gave an old list, and an old mode with a new list refused a user whom both admitted.

**Cause.** The kernel keeps an ACL for as long as it has the inode, and the mount's record of that had gaps. It also ignores attributes that another reply or a write has overtaken, and checks by those that it had.

**Fix.** The kernel is let keep no ACL: a notice goes ahead of each. One record for each node says whether the mode or owners have changed. If so, a thread of the mount stats it until the kernel has them, while writes wait, and only then is a check answered. A check of a node that has lost its ACL is given the mode as a list.

**Test.** The cases `changed-acl-binds-*`, `changed-mode-binds-*`, `descriptor-shows-a-changed-acl` and `acl-change-refuses-nobody-whom-both-lists-admit`, and `TestACLs`.

**Cost.** Each check against an ACL makes two requests and a notice. The first use of a node after another mount's `chmod` or `chown` starts a thread, and may ask a server once more.
