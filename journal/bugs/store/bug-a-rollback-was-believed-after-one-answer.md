# A rollback was believed after one answer, and for good

**Found by** a tester, a model, with `rolled-back-set-heeds-a-slower-server` and `rollback-heeds-a-server-without-a-seat`.

**How it showed.** Machines were put back with their notes, while the servers that knew better were paused for a few seconds. Closed files then gave `ENOENT`, though those servers ran on.

**Cause.** A fixed set believed the first outsider that answered, even one that had gone back too or was empty. Without sets, servers that had no seat were never asked. And nothing was asked after the start.
An overheard mark could not have served for that: both histories leap from the same disk, and so reach the same counts.

**Fix.**

- A start waits for a majority of another set that has a mark of it, or for all of that set.
- Every server without a seat keeps each other server's last recorded mark, which names its boot. It shows that in each envelope, and takes nothing from a new boot until that has judged it. So its own later replicas are not overwritten meanwhile.
- A metadata server with a seat does the same, if its process has run since before that boot. It used to give up its later history, which `rollback-heeds-a-witness-that-was-paused` shows.
- A server that has lost such a mark stores that fact, and stands by.

**Cost.** After a power cut a set waits for most of one other set, where one server was enough. A restarted server is heard by outsiders about 0.1 s later. With more than seven servers and no sets, each server syncs once more a second.

**What we got wrong.** We expected the later disks to be believed once they were put back. Witnesses that met the rolled-back servers have their marks, which may be higher, so the operator may have to run `paddock restore` on the later disks.

We first counted that majority among a set's outsiders alone. Once two sets had traded a server, a set then waited for more than the other needed. A second tester found that with `sets-that-have-traded-servers-start-without-two`.

**What is left.** A witness that was *down* while the others went back and carried on still sets its history aside, and a block server that knows better only raises an alarm.
To stand by then too is a few lines. We did not, since `restore-survives-a-late-server-when-another-was-idle-undeclared` and five tests require that such servers go on serving what they have confirmed since.

**Tests.** `TestOneOutsiderThatWentBackTooOrIsEmptyProvesNothing` and `TestServersThatWentBackStandByWheneverAnOutsiderIsHeard`.
