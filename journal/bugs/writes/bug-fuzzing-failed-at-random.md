# `make fuzz` failed at random

**Found by** an independent run of `.ci/run` on a busy machine.

**How it showed.** `FuzzAServerOutlastsGarbage` ended with a bare "context deadline exceeded", and no failing input.

**Cause.** That matches a race in Go before 1.27 (golang/go#75804): when `-fuzztime` is a duration, the coordinator can see its deadline before
the workers' context does, and takes it for an error. We did not reproduce it. It may also be why a later run of CI failed with status 2 and named no test; that run's output is lost.

**Fix.** Each target gets a count, which sets no deadline. The counts are no less than these, made in 10 s on 32 idle cores at `f7c9a75`:

| Target | Runs in 10 s | Now |
|---|---|---|
| `FuzzAClientOutlastsGarbage` | 1,467,184 | 1,500,000 |
| `FuzzAServerOutlastsGarbage` | 822,997 | 900,000 |
| `FuzzADiskThatIsNotBlankIsNeverRelabelled` | 378,224 | 400,000 |
| `FuzzADescriptionThatLoadsKeepsItsServersInsideItsDirectory` | 293,183 | 400,000 |
| `FuzzWritesDecodeOrAreCalledCorrupt` | 283,479 | 400,000 |
| `FuzzJournal` | 182,038 | 200,000 |
| `FuzzEveryDecoder` | 76,779 | 80,000 |
| `FuzzParse` | 42,659 | 50,000 |
| `FuzzAMountCannotStopTheServers` | 1,364 | 1,500 |

A count alone has no bound in time, and from a cached corpus one target made 350 runs a second in place of 40,000, at `f7c9a75` too. So each starts from
its seeds, and is interrupted after two minutes, twelve times what it had before. An interrupt does not meet the race.

**Test.** None of its own: the fault is in the tool.

**Cost.** `make fuzz` takes longer on a small machine.
