# Holes that were exact to the byte made ordinary tools zero or miscopy data

**Found by** an independent test of gateways and real programs.

**How it showed.** With no fault, `fallocate --dig-holes` zeroed 64 KiB of synced data, and `tar -S`, bsdtar and `qemu-img convert` made wrong copies. All exited with 0.

**Cause.** `SEEK_DATA` and `SEEK_HOLE` gave the edges of extents. That is legal, but tar and qemu-img round to sectors, and `fallocate` punches one `st_blksize` beyond a run of zeros that ends at a hole.

**Fix.** A block of `st_blksize` is data if any extent touches it (`client/holes.go`). The answer is worked out from the extents, so it holds for files that are already stored. Blocks of 4 KiB would not do for `fallocate`.

**Test.** `client`: `TestHolesAreExactlyTheBlocksThatNothingWasWrittenTo`. `posix`: `holesAreFoundAndPunched`, which asserted the old edges. Cases: `digging-holes-keeps-a-files-bytes`, `archive-of-files-with-gaps-unpacks-right`.

**Cost.** A sparse copy carries up to 128 KiB of zeros at each edge of a hole.
