# POSIX ACLs, and what the kernel charges for them

`mv` and `tar --acls` dropped a show's ACLs and exited with 0. The mask then became the group's permissions, so the show was open to all staff (`moved-show-stays-private`).

## Where they are stored

In the inode's record, not in rows of extended attributes. A check then reads no second key, and the grants, recalls and checksum of the record cover them.
The owner's, the mask's and the others' permissions are kept only in the mode, so `chmod` did not change. A record without ACLs has its old checksum, and needs no migration.
The price is a copy in each file. Sharing lists by number would save that, but needs a table across partitions and a count of its users.

## What the kernel asks

With `FUSE_POSIX_ACL` the kernel asks for a node's ACL whenever it checks anyone but the owner. It forgets the answer at each look-up and each refresh of attributes.
We lent neither for directories, so each step of a stranger's path grew from two requests to three, with no ACL anywhere.

One task published 100 files, each after 10 look-ups or reads of inputs 8 deep, with a rename and a delete. The stranger owned no directory, not even the output's. Linux 7.3, for each file:

| | Requests of the owner | Of a stranger | Calls to servers |
|---|---|---|---|
| Before | 242 | 242 | 19 |
| ACLs alone | 242 | 360 | 19 |
| **And still directories lent** | 242 | 252 | 19 |

The aim was to lose under 2%. That holds for the owner. **A stranger still makes 4% more requests**: ten for the output directory, which is never still, and the two files that it opens.
Only lending names, or busy directories, would remove those. The machine was too busy to time so small a difference.

| Other options | Why not |
|---|---|
| Enforce them only on the servers | The kernel still checks the mode, and refuses whom an ACL lets in. |
| Give each caller a mode of its own | The kernel keeps one for all callers. |
| An option to turn them on | The default would leak, and a mount cannot change its mind. |

## Lending a directory

The mount hears of a step by the request that a loan saves. It needs that to know a rename's two look-ups, and to hold walkers while it renames a directory.
So only a directory whose ACL has been asked for is lent, and `steps.go` makes up for the rest:

- If a loan has lasted since the first of two look-ups, the second name was there all along, and the kernel's answer to a rename is true. Otherwise `/proc` says whether it is one.
- A rename of a directory first takes its parents back, and keeps them for 10 s.
- Nothing is lent by a mount that cannot read its callers' system calls, nor before Linux 7.3 by one in a PID namespace of its own. There a refused outsider's look-up would detach mounts.

That left a gap: a rename cannot wait for a walker that starts in a lent parent, and a late check of the old name made `getcwd` fail. `departures.go` closes it.

To try the rest, we forced loans on for owners too, whose steps then make no request at all, and ran the cases about names and mounts.

## Wrong guesses

- That a lent root would save both requests. The kernel makes the root's inode before it hears that there are ACLs, and marks it never to cache one.
- That every cached `stat` of a directory could count as a loan. The recall of one that was never made then waited half a second for a reply that was not on its way.
- That a `GETXATTR` holds no lock and is no part of a walk. A rejoin's drain rested on that, and now counts those for ACLs.
