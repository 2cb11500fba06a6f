# A follower read an append that was then dropped

**Found by** an independent record of calls under faults.

**How it showed.** In an outage, a reader of a log got a record that a task on its own node had appended. That task's `close` ran out of patience, and another node's record took the place. The reader never got that one.

**Cause.** A read publishes its node's appends first. But on a mount that has a shared map it reads under a delegation, and then showed them unpublished, since no other node could come before them. They could still be dropped.

**Fix.** Such a read publishes them too, before it takes the delegation, and leaves out any that come later. Before Linux 6.6 a traced `read` does so when it asks for the size. A map or a splice still shows them at once, as it does any unpublished write.

**Test.** `TestAReadUnderTheExclusiveDelegationGetsOnlyPublishedAppends`, `follower-gets-no-append-that-is-dropped`.

**Cost.** That read waits for a publication, as it does on other mounts.
