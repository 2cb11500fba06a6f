# A small farm aimed at one leader

## The trial

**Its question,** written before its machines were borrowed: what limits one busy leader when round trips are real and its callers are hundreds of mounts? Can 8 cores make 35,000 commits a second, and why does the slowest 1% take a second?

It had five metadata servers of 8 cores, three block servers of 4, and 800 mounts on eight nodes of 8. They were virtual machines, and cost 146 core-hours. Runs of one build often differed by a third.

| | `b081fdbd` | With all 15 of the trial's patches |
|---|---|---|
| Output alone in one directory, flat out, thousands of commits a second | 16.7, 17.9, 17.1, 14.1, 13.7 | 26.4, 20.0, 28.8, 26.8 |
| The same with listings | 13.6, 10.8 | 21.9, 20.3 |
| The main job at 1,200 files a second, with 2,400 more in its busiest directory, which asks for 10.4 | 7.9, 9.5 | 10.4, 10.4 |
| Its median and slowest 1%, ms | 514 and 31,600; 126 and 9,600 | 83 and 1,277; 67 and 319 |
| One directory, empty files and files of 4 KiB, thousands a second | 16.5; 9.1 and about 8.2 | 22.1 and about 17.1; 9.6 and 11.2 |

- **The limit was a convoy on the leader's mutex,** which every read of a key took. Calls spent 83% of their waiting there or in admission. Once it was gone, the processors were the limit. So a directory need not be split yet, whatever [the whole farm's entry](whole-farm.md) concluded.
- **8 cores allow about 54,000 commits a second.** A call that does nothing cost 49 µs, a follower's work 1.5 cores, and the machine never used much over 6.6.
- **The slowest 1% had three causes.** A late directory collected all of a mount's threads. One slow render node made more than 1% of the files. A listing of the busiest directory took 0.8 to 1.3 s, and 6 to 14 s without the patches. About 320 ms were left untraced.
- A leader at its limit freed only a third of what was deleted. The patch that let more calls be under way caused elections, and was left out.

## The questions of this farm

These were written before the machines were borrowed. The farm has the trial's shape.

1. Where does the processor time of a loaded leader, a follower, a block server and a mount go, once the convoy is gone? Where do single slow files of the main job wait, from the system call to the leader's log? How much of that is the machines' doing?
