# Bugs: locks

- [A change that was given up took effect later](bug-a-change-that-was-given-up-took-effect-later.md)
- [A dead node followed its directory](bug-a-dead-node-followed-its-directory.md)
- [A killed writer held up the locks that were taken after it](bug-a-killed-writer-held-up-later-locks.md)
- [A lock beside a close gave EBADF](bug-a-lock-beside-a-close-gave-ebadf.md)
- [A lock left the kernel an old size](bug-a-lock-left-the-kernel-an-old-size.md)
- [A lock outlasted SIGKILL](bug-a-lock-outlasted-sigkill.md)
- [A lock that gave EBADF stayed held](bug-a-lock-that-gave-ebadf-stayed-held.md)
- [A lock that gave EIO stayed held](bug-a-lock-that-gave-eio-stayed-held.md)
- [A lost lock barred the first process that had asked for it, and not its holder](bug-a-lost-lock-barred-its-first-asker.md)
- [A lost lock did not bar sendfile](bug-a-lost-lock-did-not-bar-sendfile.md)
- [A refused lock waited for a process](bug-a-refused-lock-waited-for-a-process.md)
- [A relayed lease kept a dead process's lock](bug-a-relayed-lease-kept-a-dead-holders-lock.md)
- [An interrupted unlock kept its lock](bug-an-interrupted-unlock-kept-its-lock.md)
- [An open file's lock outlasted its close](bug-an-open-files-lock-outlasted-its-close.md)
- [An unseen holder read past its lost lock](bug-an-unseen-holder-read-past-its-lost-lock.md)
- [The shared locks of dead mounts filled a file](bug-dead-shared-locks-filled-a-file.md)
- [Directory locks and file leases stay in the kernel](bug-directory-locks-and-leases-stay-in-the-kernel.md)
- [A fence gave errors to processes that had lost nothing](bug-fence-failed-bystanders.md)
- [F_GETLK named a closed file's lock](bug-getlk-named-a-closed-lock.md)
- [A process that had lost its lock went on changing what it guarded](bug-lost-lock-barred-nobody.md)
- [A process that had lost its lock read the next holder's half-done work](bug-lost-lock-read-the-next-holders-work.md)
- [A background job wrote on without its lock](bug-a-background-job-wrote-on-without-its-lock.md)
- [A block that withheld a lost lock wrote on](bug-a-block-that-withheld-a-lost-lock-wrote-on.md)
- [A node's death killed the healthy users of a map](bug-a-death-killed-the-healthy-users-of-a-map.md)
- [A kept lock was taken for a turn, and a turn for a kept lock](bug-a-kept-lock-was-taken-for-a-turn.md)
- [A nested lock block wrote on without its lock](bug-a-nested-lock-block-wrote-on-without-its-lock.md)
- [A new name cleared a child from which a lost lock was withheld](bug-a-new-name-cleared-a-withheld-child.md)
- [A reader's close kept its lock](bug-a-readers-close-kept-its-lock.md)
- [A shell wrote on after it had lost its lock](bug-a-shell-wrote-on-after-losing-its-lock.md)
- [Lost locks slowed every other task](bug-lost-locks-slowed-every-other-task.md)
- [After a rejoin, sendfile showed a lost lock's holder the next one's bytes](bug-sendfile-showed-a-lost-locks-holder-the-next-ones-bytes.md)
- [A lost lock did not bar a task whose first thread had ended](bug-a-lost-lock-spared-a-task-without-a-first-thread.md)

## Attempts that failed

- [False errors from a mount that cannot see its callers](open-truncations-and-locks-of-unseen-callers.md)
- [What the kernel decides without a request](open-what-the-kernel-decides-unasked.md)
