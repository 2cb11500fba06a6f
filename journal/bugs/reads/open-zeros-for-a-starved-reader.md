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
