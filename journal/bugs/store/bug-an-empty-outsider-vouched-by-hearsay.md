# An empty outsider vouched for an old disk by hearsay

**Found by** `TestOneOutsiderThatWentBackTooOrIsEmptyProvesNothing`, which failed the checks at `d3b41d92`, and 7 runs of 32.

**How it showed.** A fixed set went back to old disks, and two servers of another set started on empty ones. The first set served its old state, while every server that knew better was cut off.

**Cause.** A start waits for most of another set that remembers it, and an outsider counted as remembering if it had any mark of the server. Witnesses pass marks on, so an empty outsider could have one that came from the very disks that were being judged.

**Fix.** Only a recorded mark that the outsider heard from the server itself counts. A server reports none until its disk has been judged.

**Cost.** A server of level 1 keeps no such marks. So after a power cut in the middle of the upgrade, a start waits for the whole of a set of those.

**Test.** `TestOnlyAnOutsiderThatHeardAServerItselfRemembersIt`, which fails every time without the fix.
