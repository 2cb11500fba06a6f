# Empty directories founded a second filesystem

## Found by

An independent test of the operator's tools.

## How it showed

After a power cut, hosts started before their disks were mounted. Their servers made a new, empty filesystem, mounts got `ENOENT` for every file, and `status` said
"All is well". When the disks were mounted one at a time, each was called out of date and overwritten.

## Cause

A server that a quorum of witnesses had not heard of took itself for a founder. The witnesses keep what they know on the same disks that were missing.

## Fix

A server notes outside its data, in `joined/NAME`, that it has run, and never founds after that. One without the note founds only when every other founder has answered.
The units wait for the data's mount.

Each founding also draws an identity, which every disk keeps in its witness's ledger. Should the notes be missing too, servers of different foundings take no mark, entry or order from each other.
A filesystem from an older release has drawn none, and is known by its marks, which are smaller than any drawn identity.

## Test

`TestAMajorityOfEmptyDirectoriesFoundsNoFilesystem` and `TestServersThatHaveRunFoundNothingThoughEveryDirectoryIsEmpty` in `store`,
`TestServersThatAllStartBeforeTheirDisksAreMountedLoseNothing` in `cmd/paddock`, `TestASecondFoundingOverwritesNoDiskOfTheFirst` in `store`,
`TestABlockServerTakesNoOrdersFromASecondFounding` in `cmd/paddock`, and the case `empty-disks-found-no-filesystem`.

## Cost

A new filesystem waits for all of its metadata servers, not a majority, unless an operator vouches. A founder that comes late then needs the others to be up, or to be vouched for too. A server writes one file in the cluster's directory, once, and warns if it cannot.
The ledger has one more key, which an older server passes on like a mark. Envelopes, registrations and block servers' descriptions have one more field at their ends, which it ignores.
