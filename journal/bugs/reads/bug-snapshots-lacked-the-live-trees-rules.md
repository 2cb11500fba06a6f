# Reads of a snapshot lacked the live tree's rules

**Found by** four testers, all models.

| What happened | Case |
|---|---|
| Over NFS an outsider read a crew's show, since its ACL was not folded into the mode. | `nfs-keeps-a-snapshot-to-its-crew` |
| Squashed root passed through a closed directory whose names the kernel had kept. | `squashed-root-is-kept-out-of-a-snapshots-private-directory` |
| A direct read into a shared map was lost, and `msync` succeeded. | `direct-read-from-a-snapshot-into-a-map-survives` |
| An outage gave `SIGBUS` to a program that ran from a snapshot. | `page-fault-in-a-snapshot-outlasts-an-outage` |
| `paddock slow` had no path, and a wrong inode. | `slow-names-a-path-in-a-snapshot` |

**Cause.** Package `snapdir` answered its requests alone, and the client had a second reader with its own retries and limits.

**Fix.** `snapdir` asks the mount what to lend, what to show and how to answer a read, through `Rules`. Each of those calls the function that the live request calls.
The second reader is gone: `client.PastFile` uses the live one's plans, retries and patience. So a long read of a snapshot now goes on for as long as it makes progress.

Two siblings were found on the way. An NFS server that opened only a snapshot's directories was not noticed, and `access` and `chdir` allowed squashed root everything. `snapshot-answers-as-the-live-tree-does` has both.

**Cost.** The attributes of what has an ACL are kept for 2 s, not a minute. Where root is squashed, nothing is kept.
