# A lost lock killed new tasks

**Found by** running the cases after [the fix for `sendfile`](../locks/bug-a-lost-lock-did-not-bar-sendfile.md), before it was released.

**How it showed.** After a rejoin, a new task mapped a file whose old lock holder still ran, and died of `SIGBUS` (`cases/fences/fenced-mapping-changes-nothing`).

**Cause.** Nobody could load that file's pages for as long as the old holder believed in its lock, which on a workstation may be days.

**Fix.** That lasts only while the mount is held. A rejoin is the operator's word that the old tasks have been dealt with.

**Test.** `internal/mount`: `TestALostLockKeepsNoNewTaskFromItsPagesAfterARejoin`. The first fix's test no longer rejoins before it expects the refusal.

**Cost.** After a rejoin, the old holder can again be given pages that a bystander has loaded (`cases/locks/lost-lock-bars-sendfile-after-a-rejoin`). The kernel gives them to both or to neither.
