# A restart forgot a write that was refused after a sync

**Found by** reading [the first fix](bug-a-fence-silenced-a-write-that-followed-a-sync.md).

**How it showed.** A task synced a header, and its next write failed on a node that was cut off. The mount was killed and started again, and the file replaced a good one.

**Cause.** The loss that the next epoch was to report was only in memory.

**Fix.** Before the write returns its error, the mount writes the loss to a file in `/run/paddock-locks` (`mount/write_notes.go`). It removes that when the servers have answered. The next process reports those that are left, before it serves or at its rejoin.

**What is left.** A reboot loses the notes. And while the node is cut off the servers have received exactly what they would from one that synced and died, whose file the manual says can be moved.
To refuse both would make every log and database incomplete at a node's death, and add a commit to each synced file's close. `cut-off-node-lets-no-half-file-be-renamed` shows this, and fails.

**Test.** `restart-excuses-no-write-that-a-cut-link-refused`.
