# A minority of seven metadata servers could take a partition's majority

**Found by** an independent reading of the promises.

**How it showed.** By reading: three of seven servers could hold three of a partition's five replicas.

**Cause.** The default was five replicas at most. And there were six seats for witnesses at most, of which four of nine servers could have most.

**Fix.** The default is enough replicas for any minority, and there are seats for all of a partition's other replicas. With fewer, by `--replicas` or after `meta add`, `init`, `meta add` and `status` say how many losses the filesystem outlasts.

**Test.** `cmd/paddock`: `TestTheDefaultShapeOutlastsAnyMinority`, `TestStatusSaysHowManyLossesFewerReplicasOutlast`. `store`: `TestNineReplicasOutlastTheLossOfTheFirstFour`.

**Cost.** With seven servers or more and the defaults, every change goes to nearly all of them, so more servers add no speed.
