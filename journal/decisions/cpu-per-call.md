# What a call costs in CPU

The main job is bound by CPU and wake-ups, not by disks. The machine was shared, so this goes by counts and by shares of a profile.
The counts are for one mount at `bench render --rate 125 --seed 5`, over 8 s once its cache is warm, one run each.

## Where it goes

A file is about 35 FUSE requests: 21.5 look-ups (10.1 of files, 7.8 of directories, 3.6 of missing names), 3.2 releases, 2.2 opens, 2.1 access
checks and one each of create, write, flush, unlink and forget. It is 7.3 calls to metadata servers, of which 3.4 are look-ups and 3.6 changes.

In a mount's profile, 53% is in system calls, and 41% is just going to sleep or waking somebody. The cache's answers are 7%, and the allocator 7%.
So trimming Go code can win a tenth at most. Only fewer requests or fewer calls would win more.

## What we changed

| A file costs the mount | Allocations | Bytes allocated |
|---|---|---|
| Before | 990 | |
| A request has no context or timer until it waits | 940 | 122,000 |
| Each granted record is decoded once; attributes and requests stay on the stack; middling messages borrow a buffer | 700 | 80,000 |

- The first step won less than we guessed, because a call to a server arms the context after all.
- Each write reads the writer's count in `/proc`. As an ordinary system call that woke the runtime's monitor thread, which was 6.6% of the
  profile. It is now a raw one. The mount's sleeps a file went from 32 to 29, but later runs gave 33 to 36, so the gain is within the noise.
- A reader of a large file fetched its first megabyte alone, and then doubled its depth. The kernel also cut each 1 MiB read in two, because
  reads shared the odd limit of writes. Now a long first read starts reading ahead, the depth grows fourfold, and a megabyte is one request.
  `bench frames --writers 1` on two mounts read 990 and 777 MB/s before, and 1,076 and 1,106 after, run in turn on the shared machine.

## What we tried or weighed, and left

- **Lending directories' names to the kernel more readily.** Replaying a trace, allowing gaps of 500 ms in place of 200 would save 3 requests a file, and
  lending always 5.5. With 500 ms the mount's read calls fell from 84 a file to 78, but `rm -r` after `ls -lR` fell from 305 to 114 files/s, waiting out loans.
- **Skipping the look-up before a create, rename or unlink.** Those are about three of the seven calls. A look-up does not say whether its name is the
  last of its path, and a guess about any other is a wrong answer. We [found a way](look-ups.md) later.
- **Letting the kernel keep a look-up's attributes for one tick.** `ls -l` asks a server twice for each uncached file, and this would make it once.
  But `fstat` could then miss a change that had returned on another mount.
- **Serving releases and forgets on the reading goroutine.** On one processor the hand-off wakes no thread, so there is little to save.
- **Serving look-ups on a connection's reading goroutine.** One may wait for a change that waits for a recall, whose confirmation comes over that connection.
- **The metadata server.** Its profile at 1,400 files/s is flat: 18% writing to sockets, 10% syncing, 7% inserting into Pebble, 5% reading from it, 6% allocating,
  and 3% metrics. The reads that miss the leader's window are for a new name and a new piece's owner, and they are what makes each unique.
  Followers already write only a key's last value in each batch. We changed nothing.

## One process alone

A small file is a look-up, a create, a write to two block servers and a publication, one after the other, and three of those wait for a sync.
`tar` adds three changes of attributes. `rm` is a look-up and an unlink. Directories on the way come from the cache.
Nothing here is repeated but the second question of `ls -l`, and none of it can overlap while each call must be durable when it returns.
