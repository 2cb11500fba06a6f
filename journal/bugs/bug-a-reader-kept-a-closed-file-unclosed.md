# A reader kept a closed file unclosed

**Found by** an independent test of [the fix for a child's close](bug-a-childs-close-vouched-for-half-a-file.md).

**How it showed.** A program saved and closed a file that it had also opened to read. Its mount died, and the move of the file was refused once.

**Cause.** Any descriptor of the file passed for a copy of the writer's.

**Fix.** Only one of the same access mode does. Two opens of one mode by one process still count as one, until both are closed.

**Test.** `closed-file-with-a-reader-is-moved`.

**Cost.** None.
