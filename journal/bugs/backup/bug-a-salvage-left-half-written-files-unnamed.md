# After a salvage, half-written files stood under their final names, and fsck named none

**Found by** an independent test of the operator's tools.

**How it showed.** Frames were written, closed and renamed into another directory. Their partition was salvaged from a replica that had stopped half way. Ten of forty had only their first half, and `damaged_paths` was empty.

**Cause.** The directory's partition had not gone back, and kept the new name. An entry that its inode does not know of shows that the inode is older than the rename, but the repair only added the link.

**Fix.** A regular file that lacks a link while its partition counts as salvaged is listed as damaged.

**Test.** `sim`: `TestRepairNamesAFileWhoseSalvagedInodeIsOlderThanOneOfItsNames`. Case: `salvage-names-a-half-written-file`.

**Cost.** Such a file is listed even if it was whole before its rename, since nothing that is left can tell.
