# Many later mounts hid a waiting rejoin from a fence

**Found by** an independent test of [the fix for a live namesake](../security/bug-a-live-namesake-hid-a-rejoin-from-a-fence.md).

**How it showed.** A rejoin waited for a paused, held mount. Nine later mounts of its name came and went, and the name was fenced. The first mount woke, and was let in.

**Cause.** A fence was dated in the records of the name's earlier epochs. It reached only eight, and none whose record had been dropped, an hour after its own fence.

**Fix.** A fence is dated once, under the name, and every pardon is compared with that date too (`voidPardons` in `lease/held.go`).
The date is kept for an hour. So a word to rejoin that has waited for longer is refused, where before it outlasted any fence.

**Test.** `lease`: `TestAFenceOverrulesAWordToRejoinBehindAnyNumberOfMounts`, `TestAWordToRejoinDoesNotOutlastTheRecordOfAFence`. Case: `fence-outlasts-a-rejoin-behind-many-mounts`.

**Cost.** One counter for each name that was fenced in the last hour, and one commit for each fence in place of up to nine. One new field in `Leave`.
A leader of an older release ignores both, and has the bug.
