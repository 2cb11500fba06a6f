# Edges of moved directories, and of callers that cannot be seen

**Found by** reading the code, and the tests of [the fix that keeps a directory's node](bug-moved-directories-got-new-nodes.md).

| Case | Why it is open |
|---|---|
| `unseen-mounts-outlast-a-reused-name` | `mkdir` looks up under the parent's lock, so the directory cannot be set aside, and the kernel does not start that look-up again. Only `EINTR` keeps the mounts, and every program would get it, since the kernel does not list mount namespaces to a process in another PID namespace. |
| `mounts-follow-a-local-rename-own-pid-ns`, `getcwd-survives-a-local-rename` | The kernel checks a name under no lock, and drops it wherever it has got to by the answer. A directory that is known to have mounts is pinned against that, at the price of `EINTR`. |
| `directory-rename-error-is-true-own-pid-ns`, `mkdir-error-is-true-own-pid-ns` | To the mount, the last look-up of an unseen rename and that of a `mkdir` are the same request under the same lock. The first needs a refusal, which the second passes on to its caller. To refuse more often mends one case and widens the other. |
| `moved-directories-give-no-errors-own-pid-ns` | Such a refusal can meet both tries of a rename, and the kernel starts a walk again only once for `ECHILD`. Unseen callers cannot be told apart, so a second try is known only by its time. |
| `hard-link-is-removed-beside-chmods-own-pid-ns` | Found by an independent test of the mount: about 1 unlink in 100 fails. By the code, `isLinkedAs` takes a new ctime with the same mtime for a rename, and refuses both tries. Its rule for writes, to look the first name up again, may serve here too. It was not tried, since a mistake there lets both of two racing renames succeed. |
| `capability-gives-no-group-own-pid-ns` | A request carries neither groups nor capabilities, and the kernel's check passes for either. To refuse both would end `chgrp` for members. A local filesystem allows this call too. |
