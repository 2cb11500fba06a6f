# The open losses, by cause

The README listed ten failing cases that lose data or answer wrongly, and two regressions stood beside them. Each fix has its own file in [bugs/](../bugs/). This one has the choices between designs, and the wrong guesses.

## A rename must not overtake a loss

A rename of a file that another node is writing goes ahead once that node has answered a roll. The answer proved that the node lived, and was taken to prove that its file was sound.

| Option | Outcome |
|---|---|
| Hold back only the hail | Not enough, since a renewal can stand for it. |
| Let only hails count, and hold those back | Not built. One report to a partition that is down would stop the renames of that mount's files everywhere, unless the hail gained a field. |
| **Hold back both, with the renewal's list of partitions that it cannot answer for** | No message changes, so a new mount gains from it under old servers, except where it sends a partial report. |
| Also hold them back while a killed task's close is still being published | Not built. Stores can wait for room, and room for the very census that this would hold up. |

## A write that fails after a sync

The servers have no intent then, so only the mount can tell them. It now does so after a restart too, and after other changes to the file. Until its rejoin they still do not know.

| Option for the time before the rejoin | Why not |
|---|---|
| Keep the intent past a sync | A dead node's synced files could no longer be moved, which the manual promises. The two histories look alike to the servers. |
| Let a held mount report, by a call that needs no epoch or under a second name | It would close the gap once the link is back. But nothing that a fenced node does may take effect, and this would mark its successor's file. |

## The idle reader

We had put the case's `EIO` down to the look for direct reads, because of its name, and our first trace went there. It showed one suspect and no lost page in 22 failures.
The mounts' logs had the answer: [a killed child's close](../bugs/writes/bug-a-killed-bystander-gave-up-others-writes.md). The cause that we had suspected was [there too](../bugs/maps/bug-a-starved-look-took-a-stranger-for-a-reader.md), and much rarer.

| Build | Copies at once | Copies with `EIO` | Copies out of time |
|---|---|---|---|
| Before | 24 on five cores | 22 of 24 | 1 more |
| The bystander's close mended | 20 on five cores | 0 of 20 | 20 |
| Fewer searches of the machine | 24 on five cores, or 16 on three | 5 of 136 | 3 |
| Starved looks waited for | 16 on three cores | 0 of 64 | 13 |

Other work shared the machine, so the last column varies with its number of processes. A copy makes 22 searches of all their maps, and each took 0.5 s on those crowded cores. Alone it ends in 4 s.

## Killed copies

The first fix had guessed from lengths, and dropped finished copies. [The new one](../bugs/writes/bug-a-killed-copy-was-published-in-part.md) drops a copy only on the dying thread's own evidence, and uses the length only to decide whether to look.
Our first form kept that record with the open file. It dropped nothing, because the task closed an inherited read-only descriptor first, and that ended the call. It is now kept by inode.
Our second asked the kernel's release whether anybody shared the open file, and lost the task's earlier writes. A search of `/proc` during the close is less exact, but a holder that it misses only gets an error.

## What is still open

| Loss | How the attempt ended |
|---|---|
| `trash restore` beside renames | Nothing was built. More walks only make a miss rarer, and a directory's times cannot tell a move from a job that makes files. A stored count of the directories that have been moved into each would: a restore is whole once no count has risen since it listed that directory. |

The fixes for [a long read beside a truncation](../bugs/reads/bug-a-long-read-beside-a-truncation-was-short.md) and [a stranger's first message into a map](../bugs/maps/bug-a-message-into-a-map-was-lost.md) were removed for their cost, and have since been put back.
