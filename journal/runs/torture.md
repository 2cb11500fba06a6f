# Runs of the torture

[docs/torture.md](../../docs/torture.md) says what a run does.

Until `f956d22`, each run had an 8-core machine unless stated. The later ones shared an overloaded 32-core machine.

| Commit | Runs | Found |
|---|---|---|
| `74b538f` to `336fefb` | about 60, of up to 35 minutes | Racing renames that both won, a write torn by a clean stop, reads that failed too soon, and a refused link: all since fixed. Once, two mounts that outlived SIGKILL: see [journal/bugs/before-f7c9a75.md](../bugs/before-f7c9a75.md). |
| `5aba99e` | 10 of 9 minutes | Nothing |
| `2c7473e` | 19 of 8 minutes: over two and a half hours, and 9 million calls | Nothing |

Until `4de4e65` the torture [could not read a report of the scrubber that had findings](../bugs/before-f7c9a75.md#the-torture-never-heard-what-the-scrubber-found), so those runs say nothing about them.
Nor did they compact. With compaction at full speed, two runs of 3 minutes at `9c3671e` and one of 9 at `a7aaff3` found nothing, and rewrote 1.4, 1.3 and 5.8 GB.
With the faults of disks and clocks, on a busy machine with 32 cores and as root: seeds 12 and 13 first failed on [a mistake of the judge's](../bugs/before-f7c9a75.md#a-write-that-a-full-disk-cut-short-was-blamed-on-nothing),
and at `d922060` each ran for 11 minutes and found nothing. Seed 12 met all 26 kinds.

The longer runs since then, with every kind of fault unless stated. [journal/bugs/before-f7c9a75.md](../bugs/before-f7c9a75.md) has each finding.

| Commit | Runs | Found |
|---|---|---|
| `2027e51` | 2 of 20 minutes | Nothing |
| `b38d28d`, `a64401e` | 7 meant to last an hour | In four, a stray copy after a drain. In one, a server that outlived a failed sync. Both are fixed. Two were stopped by hand, clean, after 30 and 36 minutes. |
| `5ca011c` | 2 of 36 minutes; 1 of 30 with six kinds, aimed at drains | Nothing |
| `5ca011c` | Seed 9111 | A mount that gave up on a wrong date: fixed |
| `5ca011c` | Seed 9012, after 24 minutes | [A new copy that lacked its last pieces](../bugs/before-f7c9a75.md#a-new-copy-lacked-its-last-pieces): fixed |
| `654eb9e` | 2 of 25 minutes | Nothing |
| `f956d22` | 2 of 11 minutes | Nothing |
| `72a6174` | Seed 232922204, of one minute | [A reader that met the end of a log within a write](../bugs/before-f7c9a75.md#a-reader-met-the-end-of-a-log-in-the-middle-of-a-write) |
| `72a6174`, `4103fe0` | 2 of 31 minutes, and 2 of 19, all stopped by hand | Nothing |
| `95b3012` | Seed 30007, after 12 minutes; another was stopped after 13 | [A metadata server that never caught up](../bugs/before-f7c9a75.md#two-snapshots-spoiled-each-other-for-ever) |
| `e2cc564` | 1 stopped after 20 minutes | Nothing |
| `cbd4f41` | **Seed 30007, for an hour**: all 26 kinds, 3.2 million calls, 17.9 GB compacted | Nothing |
| `53a24b0` | 1 stopped after 42 minutes | Nothing |
| `aa5e11b` | 12 short ones of `mid-commit` alone, under the race detector | In two, [the torture's own process froze](../bugs/before-f7c9a75.md#the-torture-froze-its-own-network-for-a-minute): fixed |
| `dae264d`, `afb55d2`, `3341bab` | 1 each, stopped by hand after 23, 8 and 10 minutes | Nothing |
| `3d4220e` | **Seed 40004, for an hour**: all 26 kinds, 3.3 million calls, 20.6 GB compacted | Nothing |
| `d855355` | Seeds 42680147 and 79105637, which had met the freeze. Each once for a minute, and once as the test of `mid-commit` runs it. | Nothing |

`rot-journal`, the 27th kind, and the duels came after those runs, and changed what each seed means. The runs that proved them, on a busy machine:

| Code | Runs | Found |
|---|---|---|
| `d855355` and the new cases | Seed 1, twice, each with a safeguard of the mount patched out | [A mount that gave up on a wrong date](../bugs/before-f7c9a75.md#a-mount-that-started-with-a-wrong-date-gave-up-at-once): fixed. [A metadata server that never caught up](../bugs/before-f7c9a75.md#a-metadata-server-on-an-older-disk-never-caught-up): its likely cause is fixed |
| `d855355` and `rot-journal` | 2 minutes of it alone, and 4 among seven other kinds | Nothing |
| Shortly before `de7b6de` | Seed 27001, for 7 minutes; 3 minutes of `older-disk` | Nothing |
| `82ede91`, `9e726d6` | Seed 50005, stopped by hand within ten minutes each time, when the code changed | Nothing |
| `82ede91` to `a56a2ff` | 91 of 12 s on new clusters, in search of the server that never caught up, with 72 older or empty metadata disks | Nothing |
| `a56a2ff` | **Seed 50005, for an hour**: all 27 kinds, 3.5 million calls, 25.1 GB compacted | Nothing |
| `d855355` to `cf6ad65` | Short ones, patched to widen races, in search of the same | [Its likely cause](../bugs/before-f7c9a75.md#a-metadata-server-on-an-older-disk-never-caught-up): the torture's drive, and a bug that `9e726d6` had fixed |
| Shortly before `2d397c7` | 10 of 2 minutes, with `empty-disk` and three or seven other kinds | [A full server that outlived a failed sync](../bugs/before-f7c9a75.md#a-full-server-outlived-a-failed-sync): fixed |
| `17a3c5d`, `bc1f880` | Seeds 60001 and 60002, for 15 minutes each | Nothing |
| `ad0f61f` | **Seed 60003, for an hour**: all 27 kinds, 4.0 million calls, 71.6 GB compacted | Nothing |

## What holds each finding of the audit

These are the [findings](audit.md#findings) that changed the code or a rule. [The journal](../decisions/torture.md#can-it-fail) shows that the torture fails without the fixes of 1, 6, 8, 10 and 12.

| | Finding | In the torture | Directed test |
|---|---|---|---|
| 1 | A stale size beside a truncation | The duel `statBesideATruncation` | `TestAStatBesideATruncationShowsNoReplacedSize` |
| 6 | Two renames of a directory both win | The duel `renameTwice` | `TestOnlyOneOfTwoRacingRenamesOfADirectoryWinsByARoundaboutPath` |
| 7 | A second wait after an outage | Nothing. `progress` allows 20 s, and the fix saves a few. A tighter limit would fail on a busy machine. | `TestWatchThatLapsedInAnOutageHoldsUpNoLaterLeader`, on virtual time |
| 8 | `ESTALE` from a create beside a symbolic link | The duel `createBesideALink`. It allows `ESTALE` only from a call that took a second, as [posix.md](../../docs/posix.md#names-and-attributes) does. | `TestCreateSucceedsWhileASymbolicLinkComesAndGoesAtItsName` |
| 10 | `EISDIR` from a rename of nothing | The duel `renameNothing` | `TestChangesAreJudgedByWhatIsThereAndNotByWhatTheKernelBelieves` |
| 11 | `ESTALE` from an unlinked file after a fence | The audit's rule was wrong, so there is no fix to lose. Readers hold files open across fences, and an error is `unexcused` unless their own mount was hurt. Which files may be lost is not judged. | `TestAFenceCostsAReaderOnlyTheFilesThatHadNoNameBeforeItsMountWasBack` |
| 12 | Wrong bytes held after damage to a journal | `rot-journal` | `TestNoDamageToTheJournalPassesOtherBytesForLiveOnes` |
