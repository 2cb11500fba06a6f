# NFS listings skipped and repeated files that nobody had touched

**Found by** an independent test of gateways.

**How it showed.** While another node made or deleted other names, 117 of 251 listings lacked frames, and 130 had some twice.

**Cause.** An offset counted entries. NFS-Ganesha opens the directory anew for each part of a listing, and seeks to it.

**Fix.** An offset is a hash of the name after which the listing goes on. The mount finds that name in the last reply of the open directory, among the last 65,536 that it listed, or by reading the directory. If it is in none of those, the listing fails with `ESTALE`.

**Test.** `nfs-listing-has-every-file-that-stays`, `TestAListingGoesOnFromItsNameThroughAnotherOpen`.

**Cost.** A SHA-256 for each listed name, and 10 to 25 MB a mount. Offsets need 64 bits, as inode numbers do.
