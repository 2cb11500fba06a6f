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

## At `42c369bb`

**Both aims are missed.** Every run is given, in order, and ratios are of medians. No system gave an error or a wrong answer.

| | Paddock | MooseFS | Ratio | Aim | The last release, `0d7faa3` | The first version, `cc15e67` |
|---|---|---|---|---|---|---|
| Main job, files/s | 1,742 / 2,025 / 2,228 | 2,299 / 2,469 / 2,567 | **0.82** | 3 | 1,027 / 1,168 / 1,150 | 246 / 243 / 251 |
| its slowest 1%, ms | 119 / 101 / 88 | 88 / 81 / 77 | | | 183 / 163 / 166 | 664 / 705 / 664 |
| Job start, tasks/s | 362 / 463 / 453 | 354 / 362 / 368 | **1.25** | 4 | 69 / 69 / 92 | 13 / 13 / 13 |
| its slowest 1%, ms | 1,047 / 930 / 949 | 484 / 474 / 474 | | | 2,764 / 2,819 / 2,359 | 7,554 / 6,873 / 6,873 |
| Processor time that the host gave to other guests (steal time), s | 22 / 22 / 2 | 4 / 3 / 1 | | | 51 / 35 / 3 | 33 / 26 / 13 |

Paddock (`42c369bb`), Debian's MooseFS and the last release took turns on one virtual machine that ran nothing else, with 32 cores of an AMD EPYC.
The first version ran with one partition on another such machine, in turn with Paddock, which made 1,973, 2,097 and 2,083 files a second there.
Each had 32 mounts with 4 writers each, which ran as an ordinary user in trees of mode 2770, for 10 s a load. A turn was this, with each name, and drew its own seed:

    sudo SYSTEMS=Paddock LOADS="render jobstart" ROUNDS=1 compare/run

## At `a560467b`: what a file costs

These are the main job's runs in [the results](../../docs/benchmarks.md#results), in order, as `ACCOUNT=1` reports them. The host was busy in the first round.
Times are microseconds of processor for a file, and a role's are user + system.

| | `b081fdbd` | `a560467b` | MooseFS |
|---|---|---|---|
| Files/s while counted | 1,249 / 1,968 / 2,239 | 1,456 / 2,257 / 2,427 | 1,649 / 2,523 / 2,578 |
| Whole machine, busy | 13,112 / 10,756 / 10,323 | 11,138 / 9,290 / 9,028 | 10,328 / 8,294 / 8,273 |
| idle | 8,183 / 4,676 / 3,231 | 7,557 / 4,119 / 3,393 | 6,936 / 3,822 / 3,632 |
| stolen | 5,476 / 54 / 8 | 4,059 / 94 / 55 | 2,312 / 14 / 38 |
| Load | 206+1,921 / 200+1,444 / 175+1,439 | 189+1,581 / 163+1,233 / 172+1,212 | 257+1,669 / 199+1,225 / 201+1,275 |
| Mounts | 3,929+4,132 / 3,364+3,200 / 3,205+3,089 | 3,468+3,485 / 2,898+2,775 / 2,774+2,703 | 1,052+3,672 / 790+2,785 / 801+2,853 |
| Metadata servers | 1,497+970 / 1,224+685 / 1,142+614 | 1,302+873 / 1,045+604 / 1,011+573 | 112+376 / 85+287 / 86+287 |
| Block servers | 418+743 / 380+547 / 329+533 | 415+668 / 336+525 / 324+523 | 515+3,401 / 430+2,657 / 449+2,482 |

The kernel's commonest requests to a mount, for a file, follow. The script gave no such counts for MooseFS.

| | `b081fdbd` | `a560467b` |
|---|---|---|
| `getxattr` | 31.0 / 31.1 / 31.6 | 16.0 / 17.6 / 15.9 |
| `getattr` | 16.4 / 16.9 / 17.6 | 15.8 / 18.2 / 16.6 |
| `lookup` | 11.1 / 9.9 / 9.5 | 9.9 / 8.9 / 8.4 |
| `flush`, and as many `release` | 3.0 / 3.1 / 3.1 | 3.0 / 3.1 / 3.0 |
| `read` | 2.5 / 2.6 / 2.5 | 2.5 / 2.4 / 2.4 |
| `open` | 2.0 / 2.2 / 2.1 | 2.1 / 2.1 / 2.1 |
| `forget` | 1.2 / 1.0 / 1.1 | 1.1 / 1.0 / 1.0 |
| `unlink` | 1.1 / 1.0 / 1.0 | 1.0 / 1.0 / 1.0 |
| `write` | 1.0 / 1.0 / 1.0 | 1.0 / 1.0 / 1.0 |
| `create` | 0.9 / 1.0 / 1.0 | 0.9 / 1.0 / 1.0 |
| `rename` | 0.5 / 0.5 / 0.5 | 0.5 / 0.5 / 0.5 |
