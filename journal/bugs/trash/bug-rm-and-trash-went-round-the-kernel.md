# `paddock rm` and `trash` went round the kernel's checks

**Found by** independent tests of the trash and of the documented exceptions.

**How it showed.** Root with no capabilities, or a program under Landlock, removed files that `rm` could not. A file that was a mount point was removed, and so was `file/`. Such a root could also list, set and restore another user's trash.

**Cause.** The requests go as `setxattr` of a `system.` attribute, for which the kernel checks nothing, and the servers give user 0 everything.

**Fix.** The bulk unlink is gone, and `rm` calls `unlinkat`. No check in the mount could stand in for every security module and mount table. A request of root about the trash carries its capabilities, and the servers go by those.

**Test.** `TestRootHasOnlyTheCapabilitiesThatItShows`. Cases: `rm-without-capabilities-removes-only-what-it-may`, `sandbox-stops-paddock-rm`, `rm-spares-a-file-that-is-a-mount-point`, `rm-spares-a-file-named-as-a-directory`.

**Cost.** `paddock rm` takes a transaction for each name, not for 200, so in one directory it is no faster than `rm`. One call leaves the protocol.
