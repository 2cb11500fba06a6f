# The trash keeps its time

**Problem.** The trash gave up its oldest entries once the block servers passed 85%. So any user's runaway job destroyed any other show's trash:
in `runaway-job-spares-another-shows-trash`, a shot of 1 MiB was gone for good within a minute of a policy of 24 hours.
Eviction had also needed a gate for each way in which disks only seem full: pins, absent servers, compaction, and backups that were still beginning.

**Chosen.** Nothing but its expiry or a purge drops an entry. Writers get `ENOSPC`, and `status` names the trash.
Eviction, its gates, the account of room that only it read, and the histogram of ages are deleted.

The other options were weighed on paper, and none was built.

| Option | Why not |
|---|---|
| Evict only the trash of the show that is writing | A runaway job in a show still destroys that show's trash, and the servers do not know whose writes fill a disk. |
| Reserve room for the trash | Its size is decided by deletes, which cannot be refused. |
| Eviction as an option | The gates would stay, for a setting that loses data. |

**What it costs.** A farm that deletes faster than its trash expires now stops until somebody purges. Under a policy, a delete on a full metadata disk takes a little of the reserve.
Whoever may delete a file may now destroy it at once, so the trash guards against mistakes and not against a member of the crew.

## Purge

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who walks a deleted tree? | The mount, by inode numbers that the servers give only to a caller who may enter | The command, by names, as a listing does: a request holds 8 KiB, so a deep tree could never be freed. The leader, in the background after dropping the top entry: it would free entries that the caller may not see, and could report nothing. Numbers from the command, checked upwards by the server: each request would read every ancestor. |
| Who walks live directories? | The command, by descriptors, so the kernel applies mount points and permissions | By paths, as a restore does: a user could lead root's purge into another show with a symbolic link. |
| Order | Contents before their directory, whose emptiness the transaction compares | The directory first: an interruption would leave entries that no path reaches. |
| A request | Up to 64 entries by name, from an earlier listing | A scan in the transaction would conflict with every delete in a busy directory. |
| Sandboxes and read-only mounts | Permits by `unlink` and `rmdir`, asked only where there is something to free. The kernel asks Landlock only about a name that exists, so the mount makes up a node. | The permit of a restore, which was built first: a sandbox that allowed making files and forbade removing them did not stop a purge. |
| A link at the end of PATH | Followed only before a slash | The rule of a restore, which follows it unless the trash has that name: the first run would purge the name, and the second the link's target. |

The mount stops after 8,192 entries and the command asks again, because a request is not interrupted by a signal that its caller handles.

## Deletes that no trash kept

A restore must name a directory that lost files while its trash was off. Format 5 guessed that from an empty directory's mtime, and was wrong both ways.
Such a delete now stores its time in a key of its directory, by a blind maximum, so deletes still do not conflict. That is one more write for each delete without a policy.

Directories of formats 1 to 5 have no such key. With the key alone, a restore after the upgrade exited with 0 where even format 5 had named the directory.

| Option | Verdict |
|---|---|
| Migrate each directory, and count its last change as a delete | For a whole retention time, restores of trees that were deleted after the upgrade would fail for no reason. |
| Store the time of the upgrade in each partition | It races with a new filesystem's first deletes. |
| Mark each new trash entry | Chosen. Only a restore that brings back an unmarked entry doubts a directory without a trash, by its ctime. The doubt ends when those entries expire. |

At first only directories without a trash were doubted. But format 5 kept nothing about one that still had entries when its trash was turned on, and the restore exited with 0.
Such a directory is stored just like one that lost nothing. To follow the mtimes of its trash entries back to a change that they do not explain would acquit quiet directories, but `rsync -a --delete` sets the mtime back after its deletes.
So every directory that changed is doubted, and is reported apart from the known losses. That costs an exit status of 1 for each tree that was deleted before the upgrade, until those entries expire.

**A wrong guess.** The test that counts an unlink's writes went on passing with the new key, which seemed to show that it was free. Its spy did not see `MaxTime`.
