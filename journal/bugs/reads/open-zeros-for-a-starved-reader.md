# Open: a starved reader of pages may get zeros

A reader that has a file's padded last page in hand gets half a second to finish, before the kernel is told a greater size (`mount/growth.go`). One that is kept off its CPU for longer could take the padding for data. That is reasoning: it has not been seen.

## Tried

Under Linux 7.3 with full preemption, 400 processes on one CPU sent a short log with `sendfile`, again and again, while another node appended to it every few seconds.

| The followers ran | Appends | Zeros |
|---|---|---|
| At ordinary priority | 15 | none |
| At idle priority, beside two busy processes | 30 | none |

That does not show that it cannot happen. A reader must lose its CPU within a few instructions, and we know no way to stop it there. So there is no case.

Readers that make a request [are now waited for](../../decisions/older-kernels.md#a-follower-reads-padding). For the others the mount [now looks at every thread that it knows to have the file](../../decisions/one-state-for-every-read.md#zeros).

An opener that was a zombie counted as living, so the mount looked for readers among children that the kernel had already given another parent. It now searches the whole machine then, as for an opener that has gone.

A process that was sent the descriptor, or was orphaned while the opener lives, is still missed. We looked for a cheaper search than that of every thread, and built none:
only a runnable thread can have the page in hand, but `/proc` lists those no more cheaply, and `membarrier` does not wait for one that has been preempted.
