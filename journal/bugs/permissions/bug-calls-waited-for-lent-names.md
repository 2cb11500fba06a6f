# Calls waited without bound for lent names

**Found by** an independent test of names and caches.

**How it showed.** One `ls` took 202 s after `umount -l`. In an outage a call outlasted the patience and `SIGKILL`, or waited for a partition that it did not need. A program outside the PID namespace got answers.

**Cause.** The kernel was lent the names of directories. Each was taken back by a walk of the mount's own, one after another, within whichever call next entered the parent. A timeout starts whenever its caller next runs, so nothing bounded that.

**Fix.** Names are no longer lent, and that code is gone. To wait for all at once would still have cost a call 2 s for names that it does not use. Directories are lent only in the first PID namespace.

**Test.** The cases `*-lent-name*` and `outside-caller-is-refused-a-lent-directory`.

**Cost.** Each directory along a path is a request to the mount again, which answers from its cache.
