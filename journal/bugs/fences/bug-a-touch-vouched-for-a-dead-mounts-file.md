# A touch vouched for a dead mount's file

**Found by** an independent test of [the fix for half files](bug-a-dead-mounts-half-file-replaced-a-good-one.md).

**How it showed.** `touch tmp && mv tmp current` put an empty file in place.

**Cause.** The open took the dead writer's place in the inode, and its close cleared that.

**Fix.** Only a change to the bytes takes that place.

**Test.** `touch-does-not-vouch-for-a-killed-mounts-file`.

**Cost.** A new field in `SetAttr`.
