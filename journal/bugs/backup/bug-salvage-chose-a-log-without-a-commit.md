# A salvage could choose a log that lacked a committed entry

## Found by

A review of the salvage.

## How it showed

By reading: the log with the later last term can lack an entry of an earlier term that a lost leader went on to commit.

## Cause

Copies were compared only by their last entries.

## Fix

Each survivor also tells what it knows to be committed, and a copy that lacks any of that is passed over. If no survivor heard of the commit, the two logs look the same whichever
entry was confirmed, so no choice can be sure.

## Test

`TestTheLatestCopyHasEveryEntryThatIsKnownToBeCommitted` in `internal/store/host`.

## Cost

None.
