# Write-protecting a new file over NFS narrowed its ACL

**Found by** an independent test of gateways.

**How it showed.** `chmod u-w` over NFS, within 5 s of a save, took away a named user's right to write.

**Cause.** It passed for [the `chmod` that ends a copy](bug-a-chmod-over-nfs-was-taken-for-a-copy.md).

**Fix.** A mode that differs from the shown one only in the owner's bits, or in added execute bits, is judged as it would be later.
`chmod o+r` straight after a save is the very request that ends the copy of a file of mode 644, so it still sets the mask. That takes rights away, and gives none.

**Test.** `nfs-write-protecting-spares-a-new-files-acl`, `TestACopyMayNarrowTheMaskUnlessItLooksLikeAnEdit`.

**Cost.** Where the mode hides rights, that `chmod` gives `EPERM`, and so can the one that ends the copy of a read-only file.
