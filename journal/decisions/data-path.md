# What a write to a block server costs

**Choice:** keep the [layout](arena-layout.md). Write zeros ahead of small pieces, quieten the runtime's monitor thread, and use memory again,
in the process and in the page cache. Unless a line says otherwise, figures are from 8-core virtual machines that held the whole cluster and
8 mounts. They drifted by a fifth within minutes, so compare only runs that were made in turn.

## Small pieces

A file of the main job made 13 or 14 write requests to the disk, and we took the cause to be pieces of many arenas scattered over it. But nearly 4 of
those were flushes, which Linux counts as writes, and more than half of the flushes were the metadata log's. So before changing the layout we timed one
batch in each rival form, with a throwaway program: three writers on one ext4 disk, pieces of 4 to 24 KiB, one run each.

| A batch, its record and one sync | 3 pieces: µs | Requests | CPU, µs | 8 pieces: µs | Requests | CPU, µs |
|---|---|---|---|---|---|---|
| Scattered, into holes | 867 | 6.3 | 376 | 1,315 | 10.3 | 478 |
| Scattered, after `fallocate` | 924 | 6.3 | 339 | 1,173 | 10.5 | 383 |
| End to end, into holes | 968 | 4.7 | 400 | 1,354 | 4.5 | 795 |
| Through a log, with checkpoints, into holes | 531 | 2.1 | 271 | 1,146 | 2.3 | 611 |
| Scattered, over zeros written as each chunk is taken | 687 | 5.0 | 341 | 892 | 9.0 | 336 |
| **Scattered, over old data** | 451 | 4.9 | 99 | 654 | 8.9 | 155 |
| End to end, over old data | 397 | 3.1 | 119 | 417 | 3.1 | 132 |
| Through a log written with `O_DIRECT`, over old data | 359 | 2.1 | 86 | 459 | 2.2 | 107 |

Allocation costs more than scatter does. Steady churn avoided it already, by using chunks again; a filesystem that grows did not. So a server now
keeps a few chunks of zeros ready, written outside any sync (`f393312`). With nothing deleted, in turn:

| | Sync, ms | Write, ms | Requests a file | KB a file | Files/s |
|---|---|---|---|---|---|
| Into holes | 0.74 / 0.80 / 0.81 | 1.32 / 1.40 / 1.42 | 13.7 / 14.2 / 14.3 | 102 / 104 / 104 | 1,703 / 1,425 / 1,485 |
| Over zeros, as first tried | 0.48 / 0.48 / 0.53 | 0.89 / 0.92 / 0.99 | 12.0 / 12.4 / 12.1 | 158 / 166 / 161 | 1,783 / 1,650 / 1,522 |

The price is that small pieces which make the disk grow are written twice. When deletes keep pace it neither helps nor costs.

Punching holes undoes this. The benchmark keeps so little that its dead bytes pass the eighth at which a server trims early. That made a write take 1.05 / 0.98 / 1.12 ms
against 0.81 / 0.85 / 0.87 without, and the main job 1,547 / 1,619 / 1,437 files a second against 1,601 / 1,574 / 1,564. We pay that to have the room back.

**Left for later:** laying pieces end to end would take another third off a batch of eight. It needs a place in the index for each piece, and mixes
the lifetimes of many mounts in one chunk, so that fewer chunks would come free whole. A log is as fast, but writes every byte twice for ever, and its
checkpoints made the slowest 1% of batches wait up to 13 ms.

## The monitor thread

A seventh of a block server's CPU was in `nanosleep`. Every call to the disk wakes Go's monitor, which then naps 20 µs at a time until the call returns.
Giving the servers a millisecond of timer slack (`d269a46`) lets the kernel stretch those naps. Two machines, in turn:

| Slack for | Block servers' context switches a file | Files/s, one machine | The other |
|---|---|---|---|
| Nobody | 23 to 32 | 1,522 / 1,583 | 605 / 660 / 890 |
| The servers' monitor threads only | 17 to 20 | 1,790 / 1,690 | 847 / 821 / 1,009 |
| **All the servers' threads** | 15 to 18 | 1,821 / 1,738 | 820 / 838 / 1,086 |
| The mounts too | 15 to 19 | 1,820 / 1,393 | 739 / 597 |

## Frames

Reading them, the machine spent 44% of its time filling fresh pages of the block servers' cache and copying out of them, and mounts spent over half of
theirs clearing memory for messages. Now messages with file data use their memory again (`63da8f5`), and a large read stays in the page
cache only the second time, which is how a shared input differs from a frame (`4fcc0a3`). Four mounts:

| | Read, MB/s | A mount's greatest memory, MiB |
|---|---|---|
| Before | 995 / 1,381 / 1,227 | 446 to 546 |
| Messages' memory used again | 1,411 | 204 to 236 |
| And pages dropped after a first read | 2,133 / 2,110 / 2,164 | 211 to 250 |

We did not try `O_DIRECT` for reads: on ext4 it holds the lock that every buffered write needs, until the disk has answered.

Against fio's direct writes and reads on the same disk, in six runs of `bench frames` with these changes, writes made 94% to 121% of the disk's rate divided by the copies,
and reads 57% to 86% of its rate. One writer alone made 705 to 971 MB/s. One reader made 1,169 to 1,553, which is about half of the disk and **misses the
target**. With the bytes in the servers' memory it made 1,693, so the limit is in the mount, which spends about a millisecond of CPU on each megabyte.

## Memory

An idle mount takes 23 to 25 MiB. With 32 writers of frames, one that was given `--memory 128MiB` reached 155: each connection queued up to 8 MiB of encoded
pieces behind as many being sent. Now a piece waits its turn until the queue is nearly empty (`2027e51`). The same load reached 105 MiB, and 212 under a limit of 256.

## Small files beside frames

Four mounts were offered 400 files a second, and one of them also wrote 8 MiB files at 250 MB/s. Without the frames the slowest 1% of small files took 14 ms.
With them it took 21 to 262 ms on one machine, and 0.6 to 1.3 s on a slower one. No single file took 100 ms there: the mount with the frames
was slow enough at each to fall behind its schedule. **This is not solved.** The shorter queue made no difference. More processors for a process
that is streaming gave 28 / 69 / 58 ms against 24 / 29 / 262, and 578 / 664 / 602 against 626 / 876 / 1,068, which was too little to keep.

## Wrong guesses

- That a writer who finds the disk idle should make the sync itself, to spare two threads a waking. It saved one context switch a file in 25, and no time
  that we could see. The runtime already ran the syncing goroutine on the writer's thread.
- That a lone reader would gain from taking pieces from the two copies in turn, from reading 16 MiB ahead, or from more read-ahead in the kernel. All stayed
  between 1,470 and 1,980 MB/s.
