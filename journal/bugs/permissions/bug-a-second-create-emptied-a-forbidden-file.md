# A create's last try emptied a file that its caller might not write

**Found by** an independent test of [the fix for creates](bug-a-create-acted-before-it-was-checked.md).

**How it showed.** Two opens in a row met names that another node had just made. Root without capabilities then emptied a user's private file, and so did a program whose open Landlock refused.

**Cause.** On what may be the kernel's last try, the mount opens the file itself. The servers know nothing of capabilities or sandboxes.

**Fix.** That open gives `ESTALE` to root without `CAP_DAC_OVERRIDE`, and to a thread under `no_new_privs` that would empty a file which has bytes.

**Test.** `cases/permissions/second-refused-create-truncates-nothing`, also with `HOW=landlock`.

**Cost.** In that race such callers get `ESTALE` even if the open was allowed. A refusal by SELinux or AppArmor, or by a Landlock that root entered without `no_new_privs`, can still come after the truncation.
