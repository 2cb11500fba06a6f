# Format 2 beside MooseFS

**All three aims are missed.** Every run is given, in order, and ratios are of medians. Neither system gave an error or a wrong answer.

| | Paddock | MooseFS | Ratio | Aim |
|---|---|---|---|---|
| Main job, files/s | 2,288 / 2,180 / 1,593 | 1,115 / 2,362 / 2,536 | **0.92** | 3 |
| its slowest 1%, ms | 92 / 97 / 136 | 332 / 83 / 77 | | |
| Job start, tasks/s | 390 / 403 / 315 | 175 / 327 / 275 | **1.4** | 4 |
| its slowest 1%, ms | 1,824 / 1,788 / 1,935 | 1,156 / 513 / 545 | | |
| Small trees, trees/s | 177 / 202 / 182 | 421 / 741 / 810 | **0.25** | 2 |
| its slowest 1%, ms | 2,933 / 2,223 / 1,652 | 810 / 313 / 283 | | |
| Processor time that the host withheld, s | 45 / 31 / 98 | 256 / 18 / 4 | | |

Paddock (`236571b`) and Debian's MooseFS took turns on one virtual machine that ran nothing else: 32 cores of an AMD EPYC, with Linux 6.18.
Each had 32 mounts with 4 writers each, for 10 s a load. A turn was this, with either name, and drew its own seed:

    sudo SYSTEMS=Paddock LOADS="render jobstart trees" ROUNDS=1 compare/run

The host had other tenants, and was busiest during MooseFS's first turn and Paddock's last, so read the ratios as rough.
Before Linux 7.3 a mount in a PID namespace of its own [lends no directory to the kernel](../../docs/caching.md#in-the-kernel), and is no faster than the last release: about 1,300 files a second on the main job.

The other loads, CephFS and JuiceFS have not been compared on this release. [main-job.md](../decisions/main-job.md) has the steps that led here.

## At `e046175`, as root

**Both aims are missed.** Every run is given, in order, and ratios are of medians. Neither system gave an error or a wrong answer.

| | Paddock | MooseFS | Ratio | Aim |
|---|---|---|---|---|
| Main job, files/s | 1,491 / 1,380 / 1,443 | 2,382 / 2,422 / 2,354 | **0.61** | 3 |
| its slowest 1%, ms | 126 / 139 / 131 | 83 / 80 / 81 | | |
| Job start, tasks/s | 127 / 118 / 108 | 320 / 315 / 255 | **0.37** | 4 |
| its slowest 1%, ms | 2,054 / 2,554 / 2,657 | 514 / 524 / 968 | | |
| Processor time that the host withheld, s | 5 / 16 / 34 | 3 / 4 / 43 | | |

Paddock (`e046175`) and Debian's MooseFS took turns on one virtual machine that ran nothing else: 32 cores of an AMD EPYC, with Linux 6.18.
Each had 32 mounts with 4 writers each, which ran as root, for 10 s a load. A turn was this, with either name, and drew its own seed:

    sudo SYSTEMS=Paddock LOADS="render jobstart" ROUNDS=1 compare/run

## At `d6a3950`, as an ordinary user

**Both aims are missed.** Every run is given, in order. The host withheld much processor time from the first two rounds, so the ratios are those of the third, which was quiet. No system gave an error or a wrong answer.

| | Paddock | MooseFS | Ratio | Aim | The last release, `0d7faa3` |
|---|---|---|---|---|---|
| Main job, files/s | 1,415 / 1,473 / 1,892 | 552 / 2,094 / 2,434 | **0.78** | 3 | 753 / 654 / 1,072 |
| its slowest 1%, ms | 160 / 142 / 107 | 602 / 97 / 81 | | | 278 / 295 / 176 |
| Job start, tasks/s | 131 / 202 / 219 | 111 / 344 / 346 | **0.63** | 4 | 67 / 92 / 80 |
| its slowest 1%, ms | 3,238 / 2,764 / 2,359 | 1,438 / 494 / 524 | | | 3,794 / 1,860 / 2,819 |
| Processor time that the host withheld, s | 178 / 89 / 3 | 384 / 10 / 2 | | | 261 / 242 / 42 |

Paddock (`d6a3950`), Debian's MooseFS and the last release took turns on one virtual machine that ran nothing else, with 32 cores of an AMD EPYC.
Each had 32 mounts with 4 writers each, which ran as an ordinary user in trees of mode 2770, for 10 s a load. A turn was this, with each name, and drew its own seed:

    sudo SYSTEMS=Paddock LOADS="render jobstart" ROUNDS=1 compare/run

## At `8039a7f`

The method was the same.

| | Paddock | MooseFS | Ratio | Aim | The last release, `0d7faa3` |
|---|---|---|---|---|---|
| Main job, files/s | 1,912 / 2,152 / 2,230 | 2,342 / 2,522 / 2,562 | **0.85** | 3 | 1,032 / 1,154 / 1,172 |
| its slowest 1%, ms | 107 / 94 / 90 | 85 / 80 / 77 | | | 183 / 166 / 163 |
| Job start, tasks/s | 361 / 490 / 483 | 347 / 366 / 359 | **1.35** | 4 | 76 / 65 / 98 |
| its slowest 1%, ms | 1,007 / 968 / 894 | 484 / 465 / 474 | | | 2,605 / 2,876 / 2,406 |
| Processor time that the host withheld, s | 9 / 3 / 2 | 5 / 1 / 2 | | | 3 / 20 / 3 |
