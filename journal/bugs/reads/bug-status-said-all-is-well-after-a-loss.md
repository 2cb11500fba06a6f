# `status` said "All is well" after a scrub had found a loss

**Found by** an independent test of the operator's tools.

**How it showed.** Every copy of a file was rotten, and a scrub had said so. `status` said "All is well".

**Cause.** `status` asked only about servers and mounts, and `scrub --once` left no record.

**Fix.** The scrubber and `scrub --once` record that they have found a loss, until a pass that reads all the data finds none. `status` then says that all is well with the servers, "but not with every file", and what to do.

**Test.** `cmd/paddock`: `TestStatusTellsOfALossThatAScrubHasFound`. `check`: `TestTheScrubberRemembersALossUntilAPassFindsNone`.

**Cost.** One more call in `status`, and an optional field in the scrubber's record and its call. The warning outlasts the files until the next pass; beyond 8 TiB, until a `scrub --once`.
