# A 32-bit program's `access` and `chdir` allowed a squashed root everything

**Found by** reading. The manual listed it as a call that cannot be seen.

**How it showed.** `access` said that root could write a file which the servers would refuse it.

**Cause.** The kernel allows root everything, and the mount fails the `GETATTR` before that only if it recognises the call. It knew only the 64-bit numbers.

**Fix.** It knows the 32-bit ones too. Two of them are also `mknod` and `sendmmsg` on amd64, so the thread's stack decides. That is read only for a squashed root.

**Test.** `squashed-root-is-told-no-i386`.
