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

**Not built.**

- To take the shared delegation for each long read would make the truncation wait. It costs every such read two commits, and a dead reader would hold up writers for a lease.
- To fetch the whole call before its first part is answered would be exact, and copies each byte twice more.
- To free bytes later only moves the limit.

**Cost.** Each direct read takes the file's mutex once or twice more.
