# Founding and restoring as commands, and a numbered format

## The problem

A start inferred whether its disk was new, old or restored, from the time of day, a note and a flag. Four cases showed the limits:

| Case | What was guessed wrong |
|---|---|
| `late-disks-need-no-record` | Empty directories everywhere were taken for a new filesystem. |
| `old-disks-of-all-witnesses-are-noticed` | Disks put back by mistake were taken for a restore. |
| `running-mount-notices-old-disks-after-a-fast-clock` | A start's mark was the time of day. After a fast clock it was a counter, so two histories had the same marks. |
| `restore-after-a-fast-clock-stops-no-server` | The live history's marks fell into a range that the abandoned one had skipped. |

And every version number was 1, so `f7c9a75` opened newer disks and dropped fields.

## The format

| Where rows are migrated | Verdict |
|---|---|
| By each leader, in transactions, before it serves | Not built. A step that meets a prepared transaction's lock waits for another partition's leader, which is migrating too. |
| By each leader, while it serves | Not built. Every reader must then know both formats for good. |
| **By each server, on its own disk, with a pure function of one row** | Chosen. It must also reach the rows in Raft's logs and inside prepared transactions. A cursor in each batch makes it happen once. |

## Boots

A mark is now a count and the random ID of a boot, and a disk keeps the list of boots that led to it.

- **Keeping the clock as a floor under the count** looked harmless, and is not. A start with a fast clock that dies before any witness hears of it leaves a disk
  whose mark is above all that a second copy reaches in the next hour. Without the floor, no disk is more than one leap ahead of its witnesses.
- **Sending the lineage with every mark** would let a witness judge alone. But a message from a dead process may arrive after its successor's, and would then look like a rollback.
  So the witness shows the mark, and its server judges it.
- **Our wrong guess** was that only a mark's own server need ever judge it. Three existing tests failed. In two, the server that went back was down when a left-out server met an idle one, and in one of those the abandoned history won.
  In the third, the left-out server's higher counts made a live disk look old. The clock had ordered the two sides. Nothing stored can, so witnesses now keep the last eight boots of each server,
  see that they are on two sides of a fork, and take nothing from each other until that server is back.

## Restoring

Disks put back by mistake and on purpose have the same bytes, so one of the two needs a word from the operator.

| When the note outside `data` is ahead of the disk | Verdict |
|---|---|
| Serve, and have `status` complain | Old scripts keep working. But mounts are told that confirmed files do not exist, and new writes fork the history. |
| **Stand by, as for any old disk** | Chosen. The right disks can still be mounted. Every restore needs the command. |

The restore could let the old replicas vote again. But a disk that stands by has retired them, copies of different moments would each have forgotten something, and a late third server could not be told
from one that was left out. So it is a salvage of every partition, which also brings the leaps and the fences. The price is that each partition is copied once to its other servers.

An incarnation of "the last one plus one" fails when two restores start from one backup. So it is above every one in a note, a ledger or a disk that answers, and no less than the time in seconds. The clock decides only where nothing stored knows both.

## Misses

- The plan was to delete about 650 lines. Gaps, their undoing, the copy of the ledger and the founding by agreement went, but lineages, forks and the two commands are longer than those were.
- A rollback of whole machines, notes included, is noticed only by what was left out of it. [docs/store.md](../../docs/store.md#when-every-disk-goes-back) has the argument.
- Tokens, inode numbers and a salvage's term still keep up with the clock, for that same case.
