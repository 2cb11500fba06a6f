# Bugs: gateways

- [A chmod over NFS narrowed an ACL](bug-a-chmod-over-nfs-narrowed-an-acl.md)
- [A chmod over NFS was taken for the end of a copy](bug-a-chmod-over-nfs-was-taken-for-a-copy.md)
- [A file was given over NFS to a group that its owner is not in](bug-a-file-was-given-to-the-shown-group.md)
- [A refused create over NFS emptied the file](bug-a-refused-create-over-nfs-emptied-a-file.md)
- [A truncation over NFS kept the setuid bit](bug-a-truncation-over-nfs-kept-setuid.md)
- [An NFS listing failed beside a rename](bug-an-nfs-listing-failed-beside-a-rename.md)
- [An NFS lock was reclaimed after another node had held it](bug-an-nfs-lock-was-reclaimed-after-another-holder.md)
- [Anybody could link any file over NFS](bug-anybody-could-link-a-file-over-nfs.md)
- [The NFS export believed any user](bug-nfs-believed-any-user.md)
- [NFS confirmed writes that a fence had dropped](bug-nfs-confirmed-lost-writes.md)
- [NFS let in those whom an ACL kept out](bug-nfs-ignored-acls.md)
- [NFS let an outsider make a setgid program](bug-nfs-let-an-outsider-make-a-setgid-program.md)
- [NFS listings skipped and repeated files that nobody had touched](bug-nfs-listings-skipped-and-repeated.md)
- [Samba listed an old modification time](bug-samba-listed-an-old-time.md)
- [Write-protecting a new file over NFS narrowed its ACL](bug-write-protecting-over-nfs-narrowed-an-acl.md)

## Attempts that failed

- [An NFS listing fails after another node has moved the directory](open-nfs-listings-fail-beside-other-nodes.md)
- [What was saved through Samba shut out the rest of the crew](open-samba-shuts-out-the-crew.md)
