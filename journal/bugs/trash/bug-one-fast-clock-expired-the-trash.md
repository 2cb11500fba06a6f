# One fast clock expired the trash

**Found by** an independent test of the trash.

**How it showed.** One metadata server of three ran for 30 s with its clock two days ahead, and its partition's trash was gone.

**Cause.** A leader compared expiries with its own clock alone.

**Fix.** It also asks the other metadata servers, and goes by the time that a majority has reached.

**Test.** `TestNoMinorityOfClocksExpiresTheTrash`. Case: `trash-outlasts-one-fast-clock`.

**Cost.** One call to each metadata server in a pass that finds something expired, and a second's wait if one is silent.
