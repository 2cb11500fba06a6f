# `snapshot exclude` misses a directory that is renamed meanwhile

**Found by** a tester, a model, at `b081fdbd`.

**How it showed.** Later snapshots held all that was made in that directory, though none showed it.

**Cause,** from reading. The walk goes by names, and a rename marks nothing.

**It is open,** and no fix has been tried. Have a rename within scratch mark its node, and walk again while a pass marks anything.

**Test.** `exclude-covers-a-renamed-directory`.
