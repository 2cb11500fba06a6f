# A crash loop spoiled the restore that followed it

**Found by** an independent test of the operator's tools. `252704b` does not have it.

**How it showed.** A metadata server was restarted 15 times, and all three were then put back to one backup. Two of them exited as left out of the restore, and no partition had a leader until a salvage.

**Cause.** A start raised the mark to the time of day in nanoseconds, but by 4.3 s at the least. So quick restarts ran ahead of the clock. The restored server then took a mark that the lost history
had skipped, and the others, who had recorded it, took themselves for an abandoned history.

**Fix.** The least step is 2²⁶, which is 67 ms, and less than a restart takes.

**Test.** `internal/store/host`: `TestAStartAfterARestoreIsPastTheMarksOfACrashLoop`. The case `restore-after-a-crash-loop-stops-no-server` failed 3 times of 3 before, and held 3 times of 3 after.

**Cost.** Where the clock has gone back, a start passes 67 million writes that no witness heard of, and no longer 4 billion. A clock that was fast in the lost history [still has the old effect](bug-a-fast-clock-spoiled-a-restore.md).
