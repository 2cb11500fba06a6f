# A metadata server whose disk hung kept its leads and its replicas

**Found by** an independent test of the servers.

**How it showed.** While reads of one server hung, calls gave `EIO` under "All is well". A frozen disk was never replaced by a spare server, so one more failure stopped the filesystem.

**Cause.** Only syncs were timed, and only a silent server could be lost.

**Fix.** The oldest read that is under way is timed too. A server reports that it is hung, and then counts as down for rebuilds. At first `status` said that of full disks too, whose writes wait for room: see `full-metadata-disk-is-not-called-hung`.

**Test.** `leaders-hung-state-read-gives-way`, `hung-metadata-disk-is-rebuilt`, `TestAnOperationThatHangsShowsThoughOthersEnd`.

**Cost.** A lock is taken twice for each read of a table that misses the cache. One new field in two messages.
