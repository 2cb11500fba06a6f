# A dead mount's half file replaced a good one

**Found by** an independent test of [the fix for empty files](bug-a-dead-mounts-empty-file-replaced-a-good-one.md).

**How it showed.** A writer sized its new file first, or saved it in two steps. Its mount was killed before the close, and another node moved zeros, or half a file, over the good version.

**Cause.** Only a create noted the writer in the inode, and any change to the bytes cleared that.

**Fix.** An `O_WRONLY` open notes it too, and so does a publication that no program asked for. The writer's own truncations and allocations leave it. A close or a sync clears it.

The refusal is as narrow as it was: once, and only of a move over a file that has bytes. The servers cannot tell a dead node's log from its half-saved file.
Writes that follow a sync of the same open file, or an `O_RDWR` open of an old one, are noted only when they are first published, within 2 s.
To note them sooner, `write` would have to wait for the metadata servers, through any outage.

**Test.** `killed-mounts-sized-file-replaces-nothing`, `killed-mounts-half-file-replaces-nothing`, `TestAFileReplacesAnotherOnlyIfItsWriterFinishedOrLives`.

**Cost.** One more commit for each `O_WRONLY` open of an old file, and for a close that finds nothing left to publish. A move of another node's open log over an old one waits to hear from that node, and is refused once if that node has died.
`SetUnclosed` replaces `LeaveEmpty`, and `Publish` has a new field.
