# A filesystem that had grown did not outlast every minority

**Found by** an independent reading of the promises.

**How it showed.** Three founders were given two more servers. Partitions kept three replicas, so two of the five could take a majority with them.

**Cause.** The number of replicas was fixed at the founding.

**Fix.** Unless `--replicas` was given, the roll call raises it once every server is up and has room, and `meta add` waits for that. A drain that leaves too few servers lowers it again, never below the founding's.
An older `cluster.json` does not say whether its number was asked for, and an upgrade must not multiply what each disk holds. So there the operator turns it on.

**Test.** `store`: `TestAStoreThatHasGrownOutlastsAnyMinorityAndCanShrinkAgain`, `TestAServerThatNeverAnswersRaisesNoReplicas`.

**Cost.** With the defaults, added servers bring safety, and neither speed nor room. One new field in `cluster.json`.
