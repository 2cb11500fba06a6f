# Four suspicions about disks, each tried

All were known only from reading, or from one case. Each was first shown by a test that failed.

## A bare mount point at a first start

`first-start-refuses-a-bare-mount-point` starts two block servers before their disks are mounted. A confirmed file gave `EIO` once they were.

| Option | Outcome |
|---|---|
| Refuse an empty disk that no command has named as new | Not built. By the installing steps, a first start is the operator's own command, and `paddock format` follows at once. Either would name the bare directory as readily as the disk, so the case would fail as before, and adding a block server would take one more step. |
| Refuse an empty directory beneath a mount point that `/etc/fstab` lists, while nothing is mounted there | Chosen. It uses the one record that says that a disk belongs there, and changes no documented step. |

It does not see a disk that only a script, a pool or a container's host mounts. The units' `RequiresMountsFor=` covers mount units.

## A block disk's snapshot of the last second, while a partition is down

The check of a restarted server's arenas gave up after 3 s, and the disk was then believed. In `TestWritesWaitWhileEveryDiskLacksTheLastFileOfAStoppedPartition` a file that was confirmed meanwhile was on neither right disk.

| Option | Outcome |
|---|---|
| Make the server a stand-in for good when the check times out | Not built. It would stay one until it had read all its data. |
| Keep it out altogether until every partition has answered | Not built. Its reads are sound, and so are writes that share an arena with a sure disk. |
| Let it stand in only until the check ends, and let a sure copy on another server answer for the partitions | Chosen. |

So servers that restart in turn take writes at once. If all restart together beside a stopped partition, writes wait for that partition, which alone knows whether they lack its last file.
The other copy's server is asked for its run after its survey, since it may have restarted too, and not have been probed yet. A restart costs two more calls for each arena in use, and usually saves a read of every partition.

## A scrub that clears a second loss

`giveUp` counted a loss only if `status` showed none, so a pass that began between two losses could take back both (`TestAPassForgetsNoSecondLossThatWasGivenUpAfterItBegan`).
Each now counts. Every piece that is given up therefore writes one row of partition 0, so many at once take turns. That was not timed.

## Slow disks that lose their leads

A sync of 0.9 s and 0.25 s of waiting for the note passed the second that counts as a stall, so every leader kept handing over (`slow-disks-keep-leaders`).
The wait for the note no longer counts, for a stall or for a hang. In `TestTheWaitForANoteCostsASlowDiskNoLead` all three partitions lost their leaders before, and none does now.
