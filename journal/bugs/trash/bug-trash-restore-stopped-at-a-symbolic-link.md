# `trash restore` did not follow a link to what was deleted

**Found by** an independent test of the trash.

**How it showed.** With `latest` pointing to a removed directory, `trash restore latest/frame` found nothing. So did `trash restore latest` after `rm latest/*`.

**Cause.** Links were resolved only if their targets existed, and never as a path's last name.

**Fix.** They are read one at a time. The last is followed unless the trash has something of that name.

**Test.** `TestATrashRestoreFollowsLinksToWhatWasDeleted`.

**Cost.** None.
