# Twenty changes of a show's ACL hid its trash from the crew

**Found by** an independent test of the trash.

**How it showed.** An artist removed a colleague's shot. After twenty users had been added to the show's ACL, the artist could not restore it.

**Cause.** Beyond 16 guards, the oldest two became one that admitted only the directory's owner.

**Fix.** They become an ACL of those whom both admitted. The two neighbours that differ least are joined, so one private spell does not swallow the rest.

**Test.** `TestNewcomersToAnACLHideNoTrashFromTheCrew`, `TestJoinedGuardsAdmitNobodyWhomOneKeptOut`. Case: `crew-changes-hide-no-trash`.

**Cost.** A `chmod` of such a directory compares its 16 guards.
