# A container's volume for notes was ignored, and its second mount suspected nobody

**Found by** a tester, a model, who followed the manual.

**How it showed.** A fenced node's container was replaced, and an old task then replaced its rerun's frame. In a container with two mounts and no volume, a job that had lost its lock on the second overwrote the next holder's file.

**Causes.** The directory of notes had to have the mode 700, and a runtime makes a volume with 755 or 777. The mount then took a directory in `/tmp` without a word.
And only the process that made the directory looked for files that were open on dead mounts.

**Fix.** A mount closes any such directory of root's to others. A supervised one refuses to start if the directory is there and cannot be used.
Every mount looks for such files until one has found none, and has noted that in the directory. That also covers an empty volume, and a mount that dies during its search.

**Test.** `container-with-the-notes-volume-keeps-its-hold`, `lost-lock-bars-writes-on-a-containers-second-mount` and `lost-lock-bars-writes-after-a-container-restart`.

**Siblings.** The notes of lost writes use the same directory.
