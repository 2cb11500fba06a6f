# Bugs: mounts

- [A restart made a read-only container writable, before Linux 6.5](bug-a-restart-made-a-read-only-container-writable.md)
- [A directory's rename crashed a mount](bug-a-directorys-rename-crashed-a-mount.md)
- [The torture's drives could not be attached](bug-a-drive-could-not-be-attached.md)
- [A forced unmount left attributes in the kernel](bug-a-forced-unmount-left-attributes-in-the-kernel.md)
- [A forced unmount published part of a write](bug-a-forced-unmount-published-part-of-a-write.md)
- [A task ended with status 0 before its output was published](bug-a-task-ended-well-before-its-output-was-saved.md)
- [An old handle moved a directory out of the mount point's tree](bug-an-old-handle-moved-a-directory-out-of-the-top.md)
- [A caller that is not seen outlasts SIGKILL](bug-an-unseen-caller-outlasts-sigkill.md)
- [autofs and the mount waited for each other](bug-autofs-and-the-mount-waited-for-each-other.md)
- [`listxattr` exhausted a metadata server](bug-listxattr-exhausted-a-server.md)
- [Open directories filled a mount](bug-open-directories-filled-a-mount.md)
- [`bench populate` printed its retries](bug-populate-printed-its-retries.md)
- [Stopping a mount dropped writes that had finished](bug-stopping-a-mount-dropped-finished-writes.md)
- [The helper did not find nsenter](bug-the-helper-did-not-find-nsenter.md)
- [The torture of a copy emptied the disks of the original](bug-torture-wiped-the-original.md)
- [`up` started nothing beside an added server](bug-up-took-an-added-server-for-a-mount.md)
- [`block remove` left files on bare mount points alone](bug-a-removal-left-files-on-mount-points.md)
- [A stat waited for a reader's page](bug-a-stat-waited-for-a-readers-page.md)
- [Bare mount points passed for disks in a container](bug-bound-mount-points-passed-for-disks.md)
- [The option nosymfollow was refused](bug-nosymfollow-was-refused.md)
- [Mount points that lacked nothing passed for disks](bug-refilled-mount-points-passed-for-disks.md)
- [The unit's mount could not be remounted, and held up logins](units-mount-was-not-remounted.md)
- [One long read took a mount far past its memory](long-read-keeps-to-the-mounts-memory.md)
- [A mount was refused the disk cache that its predecessor was giving up](a-mount-was-refused-its-predecessors-disk-cache.md)
- [A mount that was told to stop left old pages, and lost stores](a-stopped-mount-left-old-pages-and-lost-stores.md)
- [A sysctl had the kernel abort a mount that waited for a lock](a-sysctl-aborted-a-mount-that-waited.md)
- [The place of a mount that waited for its servers was a local directory](a-waiting-mounts-place-was-a-local-directory.md)
- [A fatal signal was taken for an exit](bug-a-signal-was-taken-for-an-exit.md)
- [An ended mount removed its successor's placeholder](bug-an-ended-mount-removed-its-successors-placeholder.md)
- [A task that waited in `mmap` took the mount's threads without bound](bug-locked-memory-took-threads-without-bound.md)
- [The units gave up on a server whose address or disk came late](the-units-gave-up-on-a-late-address-or-disk.md)
- [Many callers, or one diff, took a mount far beyond its memory](bug-many-callers-took-a-mount-beyond-its-memory.md)
- [Short reads and writes queued behind long ones](bug-short-calls-queued-behind-long-ones.md)

## Attempts that failed

- [A second look-up of one name outlasts SIGKILL](open-a-second-look-up-outlasts-sigkill.md)
- [The benchmark's clients never opened a replaced file again](bug-the-benchmarks-clients-never-opened-again.md)
- [A restart dropped the mounts inside, and left their paths bare](bug-a-restart-dropped-the-mounts-inside.md)
- [A container that starts before the mount keeps the placeholder](open-a-container-that-starts-first-keeps-the-placeholder.md)
