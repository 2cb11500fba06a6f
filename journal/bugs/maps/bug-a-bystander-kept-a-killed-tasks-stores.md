# A bystander kept a killed task's stores

**Found by** a review of what [the first fix for a killed task's stores](bug-a-killed-tasks-stores-landed-on-its-reruns-output.md) had left.

**How it showed.** They landed on a rerun that had emptied the file, if another process on the dead task's node had it open `O_RDWR`.

**Cause.** Stores were marked as left over only by the release of the file's last `O_RDWR` handle.

**Fix.** Every release marks the stores that have come so far. Whoever made them, they came before any later truncation. This is all that is kept of [a wider attempt](open-a-killed-mapper-makes-no-close.md).

**Test.** `TestStoresThatOutliveTheirMapGiveWayToALaterTruncationBesideAWriter`, and `cases/maps/killed-tasks-stores-spare-its-rerun-beside-a-writer`.

**Cost.** Any writer's release asks for the file's attributes, if stores are unpublished.
