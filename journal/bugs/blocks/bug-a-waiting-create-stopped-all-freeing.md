# A waiting create stopped all freeing

**Found by** an independent test of the servers.

**How it showed.** One node lost its link to one metadata server while it was creating files. No deleted file was freed anywhere for as long as its creates waited.

**Cause.** A mount's report of open files is incomplete while a create has no answer, and every partition's census waited for a complete one.

**Fix.** A new file lies in its directory's partition. The report now names the partitions in which creates wait, and counts for the rest.

**Test.** `reclaim`: `TestACreateThatWaitsHoldsUpFreeingOnlyInItsOwnPartition`, which also checks that the new file is not freed. Case: `space-returns-beside-creates-that-wait`.

**Cost.** Two optional fields in a renewal. The partition in which the create waits still frees nothing meanwhile.
