# After the salvage of a set, trash policies, quotas and scratch marks were half in force

**Found by** a tester, a model, with real servers.

**How it showed.** A show said that it had a trash, and half of what was deleted in it was gone. `quota list` lacked its quota. A forgotten `snapshot exclude` left directories that gave `ESTALE` in every new snapshot. fsck found nothing.

**Cause.** Each setting is copied to other partitions once, and no rule compared a copy with its source.

**Fix.** After a salvage fsck has a step that does, before it releases the partitions (`check/settings.go`). A directory is compared with the ancestor that has the policy, and not with its parent, so one round finds all, whatever the leaders are handing down meanwhile.

**Test.** `trash-and-quota-are-true-after-a-salvage-of-a-set`, `TestATrashPolicyHoldsEverywhereOrNowhereAfterTheSalvageOfASet`, `TestAFullQuotaHoldsEverywhereAfterTheSalvageOfASet`, `TestNewSnapshotsAreWholeAfterASalvageHasForgottenAScratchDirectory`.

**Cost.** That repair takes a transaction for each directory in each of its rounds.

**Left.** A filesystem that an earlier release has already repaired is not looked at again. To set the policy again mends it.
