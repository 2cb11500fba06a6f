# An absent set kept a trash policy from a sound tree

**Found by** a tester, a model, with `moved-shot-is-kept-while-another-set-is-down`.

**How it showed.** While one set was down, a shot was moved into a show with a trash. A frame that was deleted 20 s later, wholly in the sound set, was gone for good.

**Cause.** Entries in the absent set took all eight places, and their failure cancelled the rest. Each try began at the same names.

**Fix.** Each partition's entries are seen to apart. A directory that needs an absent partition is set aside until that answers, and is not tried again meanwhile.

**Test.** `TestAPolicyIsHandedDownBesideAnAbsentSet`.
