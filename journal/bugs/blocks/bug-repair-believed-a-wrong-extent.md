# Repair believed a wrong extent, and listed no damage

## Found by
An independent test that edited the databases of a stopped cluster. The random test that was then written found the last two.

## How it showed
- An extent overwritten with another file's: repair gave the file the other's bytes, and freed its own.
- One flipped bit of an extent's offset: repair rewrote the sound reverse map from it, and freed both copies.
- An undecodable inode of a file that ends in a hole: the file shrank. A stray extent on a symbolic link: the link became a file.
- One flipped bit of a size, or of the checksums in the later of a piece's two extents: nothing noticed.

None of those files was listed.

## Cause
Where the two maps disagreed the extent always won, and the loser's bytes were freed as a leak. Only bytes that were known to be gone counted as damage.

## Fix
`check/disputes.go` weighs the inode's counts, the piece's other extents, the checksums and other files' claims. Bytes that only
the reverse map knows go to `lost+found`. Every cure that cannot vouch for a file lists it, and the scrubber makes none of those.
An inode keeps a copy of its size.

## Test
`check`: `TestRepairRestoresAFileFromWhatItsOtherRowsSay`, `TestAFileWhoseSizeIsForgottenIsListedByItsPath`,
`TestBytesThatOnlyTheReverseMapKnowsAreSetAside`, `TestOneRowOfAnyKindLeavesEachFileRightOrListed`.
`TestRepairCanBeKilledAfterAnyStep` required that a file with another's bytes was not listed, and now allows that one.

## Cost
Format: `Inode` has a new field of up to 9 bytes, which earlier versions skip, and drop when they change the inode. Protocol: an optional field in the answer to
`check.Mend`. Before the scrubber rewrites a row of the reverse map, it reads that partition's whole map. `damaged_paths` may name a file that is right.
