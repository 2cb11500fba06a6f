# A held mount ran a program that another node was writing

**Found by** a tester, a model, in a record of clients' calls.

**How it showed.** The start succeeded, where any other node's gives `ETXTBSY`.

**Cause.** The check for a writer was part of the change that notes a runner, and a held mount makes no change.

**Fix.** It asks whether there is a writer, which needs no epoch. It still keeps no later writer out, since a fenced node may hold nothing.

**Tests.** `TestAHeldMountStartsNoProgramThatAnotherIsWriting`, and the case `held-mount-runs-no-half-written-program`.

**Cost.** One call for each start of a program on a held mount.
