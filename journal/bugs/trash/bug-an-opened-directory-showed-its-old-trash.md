# A directory that was opened showed the trash below it

**Found by** an independent test of the trash's permissions.

**How it showed.** A file was deleted below a private directory. Once that was given mode 755, another user listed and restored the file, which they had never been able to reach.

**Cause.** A directory remembered its old permissions when it was moved or given an ACL, but not at `chmod` or `chown`.

**Fix.** Those store the old permissions too.

**Test.** `TestWhatWasDeletedOutOfAUsersReachStaysSo`.

**Cost.** A private directory's record grows by a few dozen bytes with each new mode or owner, 16 times at most.
