# Reads and writes through the pages

Before Linux 6.6 every descriptor that can read uses the kernel's pages. On later kernels a synced writer does, if it cannot be traced.
We tried that mode in two ways: forced on Linux 7.3, which is fast, and on an emulated 6.1. Each showed a loss that the other cannot.

## A write clears another node's bytes

Forced on 7.3, `writes-at-the-end-beside-a-map-spare-others` damaged 7 of 22,919 records. In eight traces of eight, a page was written back with zeros
from the size that a write had found towards that write's start. The write had slept on a load, which brought another node's bytes, and then cleared them.
The check for this missed them, since it went by when a load had been asked for, and not by when it was answered.

| Option | |
|---|---|
| Hold the load until the write has asked | The write is waiting for the load. |
| Put the bytes back | Stored zeros cannot be told from cleared ones. |
| **Fail the write** | 0 of 22,261 damaged, and 12% refused. Untraced `O_SYNC` writers on 7.3: 0 of 13,026, and 9%. |

Linux 6.1 has no such clearing, but a vendor may port it back. So a mount tries it at its start, and refuses nothing for this where it does not happen.

## A write takes bytes from a page that is not filled

On 6.1, `plain-write-beside-a-dirty-page-survives` lost 11 of 46 records. To keep a store that had overtaken a write, the mount took the write's bytes anew from the kernel's page.
But 6.1 shows a page that is yet to be loaded, with whatever its memory last held, where 7.3 passes over it. A mount now tries that too, and there takes nothing from a page. It then lost 0 of 775.

Our first guess was that a slow drop, given up on after 0.1 s, left a page to undo the write. That could happen, and is closed as well. With only that, 51 of 100 were lost.

## A follower reads padding

[An earlier mount](../bugs/reads/bug-a-follower-read-zeros-on-older-kernels.md) gave followers zeros on 6.1. With delegations we could not show it: 0 of 2,429 records.
But only half a second protected a reader that had the last page in hand, and nothing did beside a local appender.
To read directly would refuse every shared map. So a size now rises only once each thread that has asked has slept or run, and no attributes are lent, so that each `read` asks.

That rests on argument. `starved-follower-gets-no-zeros` held before it too, on a kernel without preemption. The price is that a starved reader holds up its file's appenders.

## A killed mount did not end

`killed-mount-exits-amid-recalls` failed in 2 runs of 10. A notice went unguarded since no load had arrived, but the first was on its way, with its page locked. Any reader now calls for the guard.

## Misses

- A write that clears pages and then asks nothing, as with a bad buffer, goes unnoticed. So does one that is stalled until their write-back has been published. [Both now give an error](pages-that-leave-unasked.md#neighbours).
- The probe first read the kernel's page from a visitor, which has no device, and hung. Its default is to refuse, so only false errors on 6.1 showed that.
