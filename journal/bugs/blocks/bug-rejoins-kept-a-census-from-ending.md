# No deleted file was freed while mounts kept rejoining

**Found by** an independent test of [the fix for a rejoined mount's open files](../fences/bug-a-rejoined-mount-lost-its-open-files.md), which caused it.

**How it showed.** Three `--on-fence resume` mounts kept stalling, or a scheduler fenced and took back some node every 0.4 s. A deleted file's space had not returned after more than a minute.

**Cause.** A census waited for every epoch that had rejoined, however late. So it ended only at a moment when no rejoin on the farm had yet to report.

**Fix.** It waits only for those that rejoin in the 3 s in which it waits for held mounts (`lease/census.go`). One that rejoins later has had time to report while held, and that report counts for a lease.

**Test.** `lease`: `TestACensusEndsThoughMountsKeepRejoining`. Cases: `space-returns-beside-stalling-mounts`, `space-returns-beside-rejoins`.

**Cost.** None. A mount that stalls just after it rejoins can still delay a census, to a lease and 3 s.
