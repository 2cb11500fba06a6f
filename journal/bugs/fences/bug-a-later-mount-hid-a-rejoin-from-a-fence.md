# A later mount of the same name hid a waiting rejoin from a fence

**Found by** an independent test of [the fix for waiting rejoins](bug-a-waiting-rejoin-undid-a-fence.md).

**How it showed.** A rejoin waited for a paused, held mount. Another mount of that name ran and was stopped, and the name was then fenced. The first mount woke, and was let in.

**Cause.** Only the name's last epoch was fenced again, and the rejoin followed an earlier one.

**Fix.** A fence of an epoch that has left also overrules the words to rejoin of the earlier ones of its name. That [left two gaps](../security/bug-a-live-namesake-hid-a-rejoin-from-a-fence.md).

**Test.** `lease`: `TestAFenceOverrulesAWordToRejoinThoughAnotherMountHasHadTheName`. Case: `fence-outlasts-a-rejoin-behind-a-later-mount`.

**Cost.** Each `paddock fence` makes one more read. For a name that was unmounted it reads the list of epochs, and commits once for each that was fenced in the last hour.
