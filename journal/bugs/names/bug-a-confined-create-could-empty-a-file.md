# A create that a security module refuses could empty a file

**Found by** reading [the last fix for creates](../permissions/bug-a-second-create-emptied-a-forbidden-file.md).

**How it showed.** It has not been seen. SELinux and AppArmor judge an open after the mount has answered its create.

**Cause.** The mount took only threads under `no_new_privs` for confined. It also truncated a file that it had found empty, which another node may have written since.

**Fix.** A thread with any label that is not known to be unconfined counts too, and nothing is truncated for such a thread.

**Test.** `TestOnlyKnownLabelsLeaveAThreadFree`. No real policy was tried.

**Cost.** In that race confined callers get `ESTALE` even if the open was allowed. A Landlock that root entered without `no_new_privs` cannot be seen.
