# A sandbox did not stop `trash restore`

**Found by** an independent test of the trash's permissions.

**How it showed.** A program that Landlock let make nothing brought files back.

**Cause.** A restore is a `setxattr`, which Landlock does not check.

**Fix.** The command first calls `mknod`, `mkdir` or `symlink` there, with a reserved name. The mount makes nothing, and takes the call as a permit for one restore of that type. The request could have travelled in one `symlink`, but a sandbox may forbid only files.

**Test.** Case: `sandbox-stops-trash-restore`.

**Cost.** One more look-up for each entry. An older `paddock` cannot restore through a newer mount. Restoring a block device needs `CAP_MKNOD`.
