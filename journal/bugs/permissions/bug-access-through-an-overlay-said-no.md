# `access` through an overlay refused a user its own file

**Found by** an independent test of the fix for a squashed root's `access`, which caused it.

**How it showed.** With root squashed, `test -w` of a user's file in an overlay said no, and the write succeeded (`cases/permissions/squashed-overlay-is-writable`).

**Cause.** The overlay asks about the lower file as its mounter, root. The mount judged root by the user's question.

**Fix.** It judges only a request that is made as the calling thread's own user (`mount/attributes.go`).

**Test.** `cmd/paddock`: `TestAUserMayWriteItsFileInAnOverlayThatASquashedRootMounted`.

**Cost.** None. Root's own `access` through an overlay is still refused.
