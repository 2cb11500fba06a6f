# Giving space back

The farm deletes 40,000 files a second, and its test machines have 8 GiB of disk. So space must come back
in seconds, at little cost, and a mistake destroys somebody's frame. Every choice below prefers a leak to a wrong free.

## Finding the work: overhear it

The unlinked and the dead are rows that live for a second or two. The plain way to drain them is to poll each table
from its head. But every row leaves a Pebble tombstone that lasts until it reaches the bottom level, so a poll steps over all
the recent deletes to find a few rows. We did not build that and measure it; the arithmetic was enough.

| Option | Why not |
|---|---|
| Poll from the head | Its cost follows the tombstones, not the work. It also keeps a timer running in every idle partition. |
| Key the rows by time, and keep a cursor | Transactions do not commit in the order of their clocks, so a cursor passes rows. An open must also find the row by inode. |
| **Overhear keys at the store's gate** | Chosen. A leader scans once when its term begins, and every five minutes in case it missed something. |

What is overheard is only a hint. The stored row is the truth, and is read before anything is done.

## Freeing an inode

Opens are not logged, so the order is everything: read the row, close the inode to new opens, take a census, and free it if its row is
still the one that was read. No step compares two clocks. A first sketch freed whatever was stamped before the census began, which
is wrong, because a slow transaction can commit an old stamp afterwards.

All partitions' censuses end at the same moment, when the last mount reports. Freeing at once would make a burst every few seconds, and after a
mount has died a burst of ten seconds' deletes. Each round is therefore spread over the time that the next one spends waiting.

## A copy that is down

Keeping each dead row until every copy has confirmed would pile up 40,000 rows a second, times that server's share. Instead the rows go, and the
arena gets one counter that asks for a sweep. A sweep needs no list: it discards what lies below the seal and has no owner. The same counter
is how a seal, a fence, a new copy and an emptied arena ask for attention, so there is one path to get right. It is a counter so that a
sweep that is under way cannot clear a later request.

A sweep reads only the reverse map, since its cost must follow the writer's arenas and not the inodes. So it trusts that map: a piece whose
reverse row a bug had lost would be freed if its arena were swept before the scrubber came by. A row that does not decode stops the sweep, and the
scrubber frees leaks only after it has checked every extent against the map.

## Discarding against compacting

A discard costs no copying, but frees only whole pages. Writers start each piece on a page, so that is nearly everything, and discards come first.

`RATE=1500 DURATION=6 compare/upkeep churn` runs the main job, deleting as fast as it makes (one run, at 7ff151d, two copies):

| Seconds | 6 | 12 | 18 | 24 | 30 | 36 | 42 | All deleted |
|---|---|---|---|---|---|---|---|---|
| Held by the block servers, MiB | 487 | 933 | 1,019 | 999 | 999 | 1,048 | 989 | 0 |
| On their disks, MiB | 547 | 1,079 | 1,247 | 1,276 | 1,286 | 1,272 | 1,268 | 8 |

Disk use levels off at 1.2 to 1.3 times what is held, and compaction rewrote nothing. What is held includes files in their last few seconds, between
the unlink and the discard. Here files live for only 6 s, so by arithmetic just over half of it had a name, and the disks took about 2.4 times that. The excess is a
few seconds of deletes, however much is stored: it is under half of the live data once files live for half a minute.

Discards fail where pieces are much smaller than a page. 8,000 files of 500 bytes took 66 MiB on the three disks. Compaction packed them into 11 MiB,
of which 3 MiB is what empty disks take, and rewrote 5 MB to do it (`compare/upkeep compact`). So compaction is kept for that, and for emptying arenas that are down to a remnant,
and it leaves alone an arena that is still shrinking by itself.

Not done: a piece that is partly overwritten stays whole, and compaction moves it whole.
