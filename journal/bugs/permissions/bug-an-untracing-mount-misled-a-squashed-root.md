# A mount that may not trace misled a squashed root

**Found by** an independent test of permissions.

**How it showed.** `access` said that root might write a file, and `open` refused it.

**Cause.** The kernel allows root everything, and its requests for `access` are those for `stat`. Only `/proc` tells them apart.

**Fix.** A refusal, and no cure: without `CAP_SYS_PTRACE`, root cannot mount with a credential that squashes root. To refuse the call instead would fail root's `stat` and reads of every file that it may not write.

**Test.** `squashed-root-is-told-no-without-ptrace`, which now accepts that refusal.

**Cost.** Such containers need the capability. A mount that another user makes with `allow_other` is not refused, and still misleads root.
