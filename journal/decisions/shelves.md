# Filling a cold cache

## The problem

On the farm, 800 cold job starts took 2.3 s, and a mount's misses made the slowest 1% of the main job for minutes ([scale.md](scale.md)). One cold job start made
about 730 calls: 330 look-ups, 80 more between servers for the inodes of directories, 190 fetches of grants, and an open and a read for each file.
`ls -l` asked twice for every file. All of it was one name at a time.

## The options

| Option | Why not, or why |
|---|---|
| Listings that carry attributes (READDIRPLUS) | Without a grant the kernel may not keep them, and asks again. With one, nothing more is needed. |
| Fetch the neighbours' keys, each an ordinary grant | A record for each key and each holder: 2,000 mounts in a directory of 256 would be a million. And missing names, two thirds of a job start, would gain nothing. |
| One grant on the whole directory | Any create waits for every reader. Replacing an input drops its neighbours, and waits 2.5 s if a subdirectory's name is lent to a kernel. |
| A *shelf*: ordinary marked keys, whose holders are listed once for the directory. Word that there are no other names is a grant apart. | **Chosen.** Elections and lending work as before, a replacement recalls two keys, and a create waits only for mounts that have been missing names there. |

A mount fetches 32 entries unasked at most for each look-up that it needed a server for, except that two missing names or a listing earn 256. So a directory
of any size, read in any order, wastes a bounded amount.

We built two ways to set a fetch off. In the first (`162bd12`) it follows a look-up, in the background, and so can never delay one. The second (`6aba8b0`) adds that
a path which leads into a directory that has lain still for 10 s waits for the shelf in place of the look-up. It needs the longer stillness because it has no sign that the mount has come to read.

## What they gave

Two 8-core virtual machines, one with all the servers (30 partitions) and one with 8 cold mounts. Each row is its own set of runs, taken in turn; the machines drift between rows.

| | Before (`4fcc0a3`) | In the background | And on the way in |
|---|---|---|---|
| Calls of one job start | 730 | 600 | 280 |
| Job start, median ms, inputs a few seconds old | 1,974 / 1,974 / 1,718 | 1,438 / 1,252 / 1,685 | |
| The same, inputs over 10 s old | | 1,252 / 1,131 / 1,151 | 1,244 / 1,302 / 1,090 |
| The same, and another mount has them cached | 1,365 | 1,068 / 1,090 / 1,087 | 894 / 907 / 894 |
| Main job's first 20 s at 25 files/s a mount: median and slowest 1%, ms | 40, 105 | 29, 68 | |
| The same, inputs over 10 s old | | 33, 71 | 32, 72 |

Fetching on the way in is no faster for the first mount to come, which waits for a commit of the marks at each directory. We kept it because on a farm
all but one come later, and because it halves the calls. The run of 1,685 ms made nearly as many look-ups as before. We take it that an input was replaced in a
directory of the search path, which sends its missing names back to being cached one by one.

On one such machine, with 2,000 old files in 100 directories and 3,000 in one. These are single runs on a machine whose speed wandered, and the later
build has other speed work in it too, so trust the calls more than the times.

| | Before: seconds, calls | After |
|---|---|---|
| `ls -lR` | 2.4, 4,500 | 1.3, 1,060 |
| The same again | 2.1, 4,230 | 0.8, 102 |
| `du` | 1.4, 5,000 | 0.4, 690 |
| `ls -l` of the 3,000 | 1.9, 6,010 | 0.6, 200 |

Job start flat out on 8 mounts went from 317 to 429 tasks a second with the first step alone. In `bench alone`, `ls -l` went only from 1,366 to 1,793 files a second, where JuiceFS on etcd
makes 8,426, and a later run on the other machine gave 1,385. Its tree has only just been made, and the limit named below holds too. Untar (159 against 101) and `rm -r` (796 against 282) were ahead of JuiceFS already.

## What else was slow

**A replaced input stayed uncached for 2 to 3 s**, as if it were output, and its readers bypassed the kernel's pages. At five replacements a second that is a quarter
of a job's common inputs. A file that is renamed over one which had been cached for a second is now cached at first sight. One that is replaced faster still is not.

**Fetches paused for 50 ms** to let keys gather. With 30 partitions few did. They now pause only after a refusal.

## Not done

- A shelf has no extents, so the first read of a file is two round trips: 56 of the 280 calls. Sending them would cost a scan for every file on the shelf, read or not.
- `ls -lR` now seldom asks a server, but the kernel still asks the mount for each step of each path. Lending names during a short burst would spare that,
  and make a recursive delete that follows wait at every level ([caching.md](caching.md)).
