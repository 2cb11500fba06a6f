# An older filesystem kept too few replicas as servers were added

**Found by** reading the fix for [seven servers](bug-a-minority-of-seven-servers-could-take-a-partition.md).

**How it showed.** A filesystem of three metadata servers was upgraded, and given two more. It still had three replicas, so the loss of two of the five could stop it.

**Cause.** A `cluster.json` without `replicas_grow` was read as if `--replicas` had been given.

**Fix.** The key is always written. Where it is missing, the number counts as asked for only if it is below the default of that time. Nothing tells an older `--replicas 3` on three servers from the default, so that takes the safe side.

**Test.** `cluster`: `TestReplicasGrowUnlessADescriptionShowsThatTheirNumberWasAskedFor`.

**Cost.** An older filesystem with more metadata servers than replicas may be given more after its upgrade, so that each server holds all of the metadata. `"replicas_grow": false` prevents that.
