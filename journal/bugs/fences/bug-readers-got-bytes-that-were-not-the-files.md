# Readers got bytes that were not the file's

**Found by** independent tests of reads, of maps under faults, and of Linux 6.1.

| **How it showed.** | **Cause.** | **Fix.** |
|---|---|---|
| A cut-off mount's maps showed old bytes long after its fence. | A recall waited for a load, or queued behind 64 that did. | Once a delegation may be lost, its pages are swept from around the loads (`vfs/sweep.go`). To fail the loads would kill their programs. |
| A held mount's maps lagged by half a second. | It has no epoch, and so polled. | Its pages rest on the cache's grant of the file's record, whose recall waits for their drop. |
| After `umount -f`, `stat` gave an old size. | Recalls were confirmed though no notice could be sent. | They wait until the kernel's loans have lapsed. |
| One `read` of 4 MB had parts of two writes. | Each part was read afresh. | If the file changes between parts, the whole call is read again into the caller's memory (`mount/longreads.go`). |
| A user who may only read a SQLite database got old rows. | Only a map that could be stored to kept reads from lagging. | So does a map of a file that any node has mapped for storing. |
| A map gave `SIGBUS` in bytes that a mapped index had announced. | The kernel's size followed only by polling. | Before pages of a changed file are loaded, the sizes of the followed files are brought up to date. |
| Before Linux 6.6 a follower got its node's append in the place of another's. | The kernel copies an append to its own idea of the end, and reads went on until the recall had the inode's lock. | A read waits for such an append, and for the drop of its pages. |

**Test.** The transcripts `lapse-beside-a-load` and `misplaced-append`, and `client/held_test.go`. Cases, in order: `cut-off-mount-shows-no-old-map-beside-a-fault` and `-beside-other-files`, `held-mounts-map-is-not-stale`,
`aborted-mount-answers-nothing-stale`, `one-long-read-sees-one-state`, `sqlite-wal-serves-a-read-only-user`, `map-follows-another-nodes-growth`, `follower-gets-the-logs-bytes-beside-a-reading-appender`.

**Cost.** A change waits for a held mount that maps the file, 4 s at most, and for an aborted one 2.5 s. A long read that meets a change is made twice, in a buffer of its length.
A mount that maps a file which was once mapped for storing asks a server at each read.
