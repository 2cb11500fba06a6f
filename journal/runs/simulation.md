# Runs of the simulation

[docs/simulation.md](../../docs/simulation.md) says what a schedule does.

More kinds of fault came with `4de4e65`, and changed what each seed means.

| Commit | Schedules | Failed |
|---|---|---|
| `74b538f` | 21,000 | 5: two hung, and in three a block server stopped on a full disk |
| `255c099` | 102,950, from seed 1 | None |
| `5aba99e` | 100,000, from seed 1 | None |
| `4de4e65` | 6,000 | 2 [leaked space](../bugs/before-f7c9a75.md#two-leaks-each-of-a-race-with-a-merge) |
| `a64401e` | Over 20,000 | 7 leaked space |
| `f94c713`, `654eb9e` | About 15,000 | 2 with a repack that never ended, and 1 with a watch left behind |
| `b3ab725` | 15,000 | None |
| `f956d22` | 60,000 | 1, in which [the healer slept](../bugs/before-f7c9a75.md#the-healer-slept-while-two-servers-were-behind) |
| `a5cdb35` | 1,500 | 1, in which [a rebuild copied rot](../bugs/before-f7c9a75.md#a-rebuild-copied-rot-and-reads-failed) |
| `c148fb0`, `0bd766f` | A few thousand that were crowded with the faults of block servers, as `-sim.mix rebuilds` now does | 2: [the only sound copy of a piece was dropped](../bugs/before-f7c9a75.md#the-only-sound-copy-of-a-piece-was-dropped), and [a close did not wait](../bugs/before-f7c9a75.md#a-close-did-not-wait-for-writes-to-a-copy-that-had-been-dropped) |
| `a888bc7` | 11,000 | 1, in which [a hand-over made a wait start again](../bugs/before-f7c9a75.md#handing-the-lead-back-made-a-dead-readers-wait-start-again) |
| `cbd4f41` | **100,000**, from seed 40000001 | None |
| `cbd4f41` | Over 1,000, with `-sim.mix rebuilds` | 2: [a false finding of the scrubber](../bugs/before-f7c9a75.md#the-scrubber-blamed-a-copy-that-was-about-to-be-offered-its-pieces), and [healing that waited too long](../bugs/before-f7c9a75.md#healing-waited-over-a-minute-for-an-idle-writer) |
| `3d4220e` | 40,000 from seed 90000001; 10,000 `rebuilds` from 60000001; 5,000 `replicas` from 70000001; 5,000 `fences` from 80000001 | None |
| `a56a2ff` | 16,000 from seed 130000001; 3,000 `rebuilds` from 140000001; 5,000 `replicas` from 120000001; 1,000 `fences` from 150000001 | None |
| `ad0f61f` | 12,000; 2,000 `rebuilds`; 3,000 `replicas`; 2,000 `fences`; each from seed 64000000 | None |

All of those are fixed.
