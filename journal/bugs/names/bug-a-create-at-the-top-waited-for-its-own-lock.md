# A create in the top directory waited for its own lock

**Found by** an independent test of names.

**How it showed.** After the kernel had shed its unused names, each create with `O_RDWR` in the top directory took 9.3 s, and a listing beside it 8.3 s.

**Cause.** A look-up tells a file's record which size the kernel has. A create did that only after it had opened the file, so the open found the size unknown, and had a helper thread set it.
The kernel had no such inode yet, so the thread could not come by a handle. It came through the lobby, whose name it had to look up again under the lock of the top directory, which the create held. The create went on only once its waits for that thread had run out.

**Fix.** A create tells the record first, as a look-up does. No create of a new file needs a helper thread any more, in any directory.

**Test.** `create-at-the-top-is-prompt-after-names-are-shed`: 0.0 s.

**Cost.** None. By reading, the wait remains for a create there that twice finds its name taken by another node, if this mount remembers another size for that file and the kernel has forgotten it. That was not tried.
