# A live namesake, or one with another credential, hid a waiting rejoin from a fence

**Found by** an independent test of [the fix for a later mount of the same name](../fences/bug-a-later-mount-hid-a-rejoin-from-a-fence.md).

**How it showed.** A rejoin waited for a paused, held mount, and its name was fenced. The mount woke and was let in, if a later mount of the name had used another credential.
So it was if a later mount was live at the fence, and a third then came and left.

**Cause.** The earlier epochs were fenced again only if the name's last had left, and only those of its credential.

**Fix.** Both conditions are gone. An epoch that is fenced again stays listed for another hour, so a name that is fenced often would keep all of its epochs for good.
A fence therefore reached only the last eight that other processes had and did not give back.

A [later fix](../fences/bug-many-later-mounts-hid-a-rejoin-from-a-fence.md) took away that bound, and the eight commits.

**Test.** `lease`: `TestAFenceOfALiveMountOverrulesAWordToAnEarlierOneOfItsName`, `TestOldEpochsAreForgottenThoughTheirNameIsFencedOften`.
Cases: `fence-outlasts-a-rejoin-behind-another-credential`, `fence-outlasts-a-rejoin-behind-a-live-mount`.

**Cost.** Each `paddock fence` first reads the list of epochs. Its extra commits went with [a later fix](../fences/bug-many-later-mounts-hid-a-rejoin-from-a-fence.md).
