# Every case, at the end of format 6

Each of the 1,050 cases that need no other kernel ran at least once, but not all on one commit. The run took two hours on 4 to 15 cores of a machine with a load of 300 to 2,000, which for the first half lost about 40% of its ticks to its host.
Cases that failed or gave no verdict were run again to find their causes, and every run is counted here.

| Commit | Runs | Held | Failed, and listed | Failed, not listed | No verdict |
|---|---|---|---|---|---|
| `b2a424cb` | 545 | 475 | 11 | 14 | 45 |
| `e4848075` | 380 | 354 | 10 | 7 | 9 |
| `14dee916` | 27 | 27 | 0 | 0 | 0 |
| `281d2dbe` | 288 | 256 | 7 | 4 | 21 |

By each case's last run, 997 held, 25 failed as listed, 6 failed otherwise and 21 gave no verdict. `thinned-archive-heals` is not counted: see [a slow refill](../fault-tests.md#a-slow-refill).

**At `281d2dbe`,** all 13 cases that use earlier releases held, so formats 1 to 5 open whole. So did all 95 cases in `backup`. The recorded encodings needed no change.
The last day's commits touched nearly every area, and only 277 of the cases ran on that commit.

## What was found

| Case | Cause | End |
|---|---|---|
| `running-mount-notices-old-disks`, and a variant | [A refusal passed for a block server's](../bugs/backup/bug-a-refusal-passed-for-a-block-servers.md). It was a wrong answer. | Fixed |
| `many-maps-outlast-a-short-outage` | [The guard killed a mount that ran](../decisions/guard.md), and its stores were lost. | Fixed in part, and listed |
| `stopped-mount-maps-no-lost-stores` | The guard lost its race with the fence, with 47 MiB, in three runs of three. It was a wrong answer. | It has held twice since `626d10f1`. |
| `lent-name-goes-beside-a-held-lock` | The rename takes 3.7 s, and took 0.06 s at `0d7faa3`. That is the time of a recall from the paused mount, which probably now gets the directory's times with its first look-up. | Listed |
| `burst-of-readers-loses-no-server` | [The guards used up the machine's threads](../fault-tests.md#a-hundred-guards). | Listed |
| `write-beside-a-dying-writer-follows-its-synced-call` | It gave no verdict, since it did not allow for the one `EIO` that the manual promises. It now writes again once, and demands the same bytes. | It held ten times of ten. |
| `upgrade-keeps-every-kind-of-file` | Only the trash's expiry times differed, once. They are renewed after an outage of 15 s, and that upgrade took longer. | It held in both later runs. |

## What is left

No wrong byte was seen in any of these. Load is the likely cause, and was not proved.

- `writes-go-on-after-a-power-cut` stood for all its 25 s, `tiny-pieces-stop-no-healing` had not caught up in 45 s, and `burst-of-frames-on-slow-disks-is-saved` saved 97 frames of 100, with `EIO` for the rest. With `many-maps-outlast-a-short-outage`, those are the four that missed their limits.
- Most of those with no verdict write beside a shared map, and did too little in their time, twice. Each write-back looks at every process on the machine, which had thousands. They need a run on a quiet one.
- `idle-reader-fails-no-sync-of-a-map`, which `make check` runs, got `EIO` once and timed out once before it held. `dead-writer-costs-the-same-at-any-size`, `busy-tree-changes-quickly` and `writes-recover-from-a-policed-link` each failed twice before they held.
