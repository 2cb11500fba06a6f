# `status` waited for an older leader

**Found** during a rolling upgrade, in [the fix that has `status` ask every partition about a repair](../backup/bug-only-partition-zero-asked-for-a-repair.md). The commit does not say by whom. No release had it.

**How it showed.** `paddock status` took 3.5 s while the leader of partition 0 still ran `b081fdbd`.

**Cause.** That leader does not serve the new question, and was asked again until the time ran out.

**Fix.** `ErrNotServed` ends the asking, and it is cut short if some partition has no leader (`a252501a`).

**Test.** None came with the fix.
