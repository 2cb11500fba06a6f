# Servers without their disks and their notes founded a second filesystem

**Found by** the case `late-disks-need-no-note`.

**How it showed.** Every server started before its disk was mounted, and `joined/` was gone. Mounts got `ENOENT` for every file.

**Cause.** Only a file that each host writes for itself said that the filesystem existed. A host whose directory is made afresh at each boot keeps only the description.

**Fix.** The description can say so: `"founded": true`. `paddock up` sets it once the cluster serves. After `paddock init` it is a step of the installation, since no program sees every host's copy.

**Still open** if that step is left out too (`late-disks-need-no-record`). Every file on every host is then as at the first start, at which servers must found the filesystem without being told to.

**Test.** `cmd/paddock`: `TestServersThatAllStartBeforeTheirDisksAreMountedLoseNothing`, `TestEitherTheDescriptionOrANoteSaysThatAServerHasRun`, and that case.

**Cost.** One optional field, which an earlier release ignores.
