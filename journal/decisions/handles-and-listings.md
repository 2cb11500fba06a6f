# File handles, and listings that end

## Handles

A FUSE file handle is a node id. A file's was its inode number already. A directory's was a serial number, because a directory that another node moves may need a second node,
so after a restart its handle named another directory, or none.

The kernel sends only the node id when it has forgotten a node, so the generation cannot tell a directory's nodes apart. Inode numbers use 58 bits, so three more now number them.
A ninth node at once gets a serial number from a random start, whose handle goes stale and finds nothing else. A stored table of handles was not needed.

Our first version waited out its patience on a handle whose partition does not exist. The test with made-up handles found that.
We also expected NFS-Ganesha's `fsid_type = None` to keep the device number out of its handles. In 4.3 it did not.

## Listings

A listing goes on from its last name, so a loop that put a prefix on each of 600 files met them again, and had not ended after 2,400.

| Option | Why not |
|---|---|
| Stop at the name that was last when the listing began | One file named `zzz` defeats it. |
| Read the whole directory at once | Memory without bound. |
| Store each entry's time of birth, and skip later ones | After a fast clock, old files would be left out. |
| Leave out names that this mount has found absent since the listing began | Chosen. It needs no clock on the servers, and stores nothing. It does not cover a loop that renames through another mount. |
