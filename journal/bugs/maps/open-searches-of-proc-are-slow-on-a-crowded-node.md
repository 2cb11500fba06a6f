# Open: searches of `/proc` are slow on a crowded node

**Found by** two testers, both models, on a machine with 800 to 3,000 processes, where several clusters shared four or five cores.

**How it showed.**

| Where | What was seen |
|---|---|
| The recorder, with no fault | The recall of a dirty map of 1 MiB took 28 to 92 s, in four seeds. With fewer clusters it held, on this build and at `b081fdbd`. |
| `idle-reader-fails-no-sync-of-a-map` | It outlasted 45 s in 2 runs of 9. |
| `lost-lock-bars-writes-on-a-containers-second-mount` | In 3 runs of 41, a mount with a fresh `/run` took over 60 s to begin serving. |
| `killed-copy-leaves-its-file-incomplete` | In 1 run of 14, a killed task took over 30 s to end. |
| `aborted-mount-leaves-no-page-to-any-user` | In 1 run of 8, **old bytes were read after `umount -f`.** Six recalls had each given up after 4.6 s. |

**Cause.** Dumps of the first show a write-back that reads the maps of every process, and one of the third shows the mount reading every descriptor. We infer that the kernel launders dirty pages one at a time, so that no two write-backs share a search. The last two were not traced.
After an abort the mount finds its files' users by reading every descriptor, and the recall of a shared delegation waits only one lease for that. With those looks slowed, old bytes were sent in 2 runs of 2, and without that in none of 2.

**No fix has been tried.** One to try is to write the dirty pages back in bulk before the invalidation, or to let one search serve a whole recall. After an abort, a look at the openers first would narrow the window.

**Test.** `aborted-mount-sends-no-old-input-on-a-crowded-node` shows the old bytes, with `strace` standing in for the crowd. None shows the stalls reliably. Those four cases are in the checks, and usually hold.
