# A server and all its witnesses go back to one moment

`old-disks-of-all-witnesses-are-noticed` copies every disk while all servers are stopped, writes files, and puts back the disks of all that ran. That stays unnoticed, for these reasons.

- **No disk knows.** Each is then exactly the copy. That includes every block server's, so neither arenas nor ledgers have anything to tell. One that is left running is a witness already, which is the case's control.
- **No mount knows.** The case's mount has ended, and mounts keep nothing. One that runs on [now notices](bug-a-mount-believed-servers-that-had-gone-back.md), but cannot give the files back.
- **A mark outside the data, as in `joined/`, would know, but could not act.** The same steps are the documented restore of a whole cluster, after which servers must serve without further orders.
  The two differ only in what the operator meant.

What a running mount reports is logged, but is not one of the problems in `status`: after a restore that was meant, whoever waits for "All is well" would wait on a node that they may not even reach.

**Since fixed.** A restore is now [declared](../../decisions/founding-and-restoring.md), so the mark in `joined/` can act, and the case holds. [Some old disks are still believed.](open-old-disks-that-are-still-believed.md)
