# Open: a long read beside a truncation can have a length that the file never had

**Found by** a case that was changed to accept it, and a later reading of that change.

**How it shows.** A program reads 64 MiB in one `pread` while the file is cut to 100 bytes. The call returns some megabytes of old bytes (`read-beside-a-truncation-has-a-true-length`).

**Cause.** The kernel asks for the call in parts, and reports those that it has been given, whatever the answer to the next. So only the old file is a right answer by then.

**Tried, and kept.** Each part notes the file's extents, and the call is finished from those. `TestAPouredReadThatATruncationHasOvertakenGivesTheEarlierPublication` shows it.

| | Wrong reads, of 20 |
|---|---|
| Before | 20 |
| After, with two cases on three cores | 1, and 0 if the truncation was on the reader's node |
| After, with three | 5, 7 and 11 |

In each failure that we traced, the block servers had already freed the old bytes. They do so within a fraction of a second.

**Built, and removed.** "Attempt: store all of a long read before its first part is answered" is exact for a read that is seen. With three cases on three cores it gave 0 wrong reads of 60, against 44.
But every long read pays: 64 MiB took 261 and 294 ms, against 60 and 75, and three times the mount's processor time. Each byte is copied twice more, and the steps are fetched in turn.

**Not built.**

- To take the shared delegation for each long read would make the truncation wait. It costs every such read two commits, and a dead reader would hold up writers for a lease.
- To free bytes later only moves the limit, unless the servers wait for a census that no mount answers while an earlier long read is under way. That would cost reads almost nothing, and is the next thing to try.

**Cost.** Each direct read takes the file's mutex once or twice more.
