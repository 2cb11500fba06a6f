# A reader kept a closed file unclosed

**Closed in format 6,** by [the write intent](../../decisions/write-intent.md).

**Found by** an independent test of [the fix for a child's close](bug-a-childs-close-vouched-for-half-a-file.md).

**How it showed.** A program saved and closed a file that it had also opened to read. Its mount died, and the move of the file was refused once.

**Cause.** Any descriptor of the file passed for a copy of the writer's.

**Tried.** With `44758b81` only a descriptor of the same access mode did. An independent test then had half a file replace a good one, for a program that keeps `mkstemp`'s descriptor and closes a second (`killed-mounts-file-replaces-nothing-after-a-second-open`). That is worse than one false refusal, so "Undo two fixes that did more harm than their bugs" took it back.

**Test.** `closed-file-with-a-reader-is-moved`, which fails.
