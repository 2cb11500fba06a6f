# A new owner cannot change the top directory's mode

**Found by** an independent test of the mount's fixes. **It is still open.**

**How it showed.** One node gave the top directory to a user, whose `chmod` of it on another gave `EPERM` until a `stat` (`cases/permissions/new-owner-can-chmod-the-top-directory`). `fchmod` of an open file does the same.

**Cause.** With `default_permissions` the kernel judges a change of mode or times by the owner that it holds, even if that has expired. A path to any other file looks it up first, which brings the owner.

**Fix.** None was found. A notice can only expire attributes, and a directory's are given already expired. No request comes before the refusal, so there is nothing to answer.
The mount could `stat` the directory itself after a change, but a recall comes before the change, so that would only narrow the gap. Without `default_permissions`
[the kernel checks nothing](bug-the-kernel-checked-no-permission.md), which is worse.

To close the gap, every mount would have to keep a delegation on the top directory and on each open file, and hold the kernel's lock of it from the recall until the change is made.
A `mkdir` there that already has the lock may be waiting, at the server, behind that very recall. We did not build it: it trades an error that a `stat` cures for a stall of the whole farm.

**Test.** The case, which is expected to fail.

**Cost.** None.
