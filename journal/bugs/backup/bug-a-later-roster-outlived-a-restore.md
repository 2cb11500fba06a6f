# A later list of servers outlived a restore

**Found by** an independent test of the operator's tools.

**How it showed.** Servers had been added since the backup, and one that was left out of the restore started on its own disk. With four on its list it passed as current, and
partitions lost their leaders (`cases/backup/restore-survives-a-late-server-of-a-grown-cluster`). When it did know itself abandoned, a restored server was cut off for good (`cases/backup/restore-survives-a-later-roster`).

**Cause.** The server judged its history by a majority of that history's own list. And it offered the list to the others, who took it for its higher version.

**Fix.** Any two servers that have gone back are enough, as they were among three. A server offers no list until its disk has been judged, and forgets an abandoned one.

**Test.** `internal/store`: `TestAServerLeftOutOfARestoreGivesUpItsLaterRoster`.

**Cost.** After a cold start, a newer list spreads only once its holder has heard from its witnesses.
