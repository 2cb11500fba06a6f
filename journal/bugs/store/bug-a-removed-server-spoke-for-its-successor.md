# A removed metadata server spoke for its successor

**Found by** an independent test of the core.

**How it showed.** A dead server was removed, and its name added again on another machine. Then the old machine booted. `status` never settled, and when the new server died its replicas were not rebuilt.

**Cause.** The name kept its ID, and an envelope was believed for that alone.

**Fix.** An envelope has the sender's address and the version of its roster. One from an older roster and another address is ignored. Addresses alone would not do, since founders are renumbered with no new version.

**Test.** `store`: `TestARemovedServerDoesNotSpeakForTheOneThatHasItsName`. Case: `removed-server-does-not-speak-for-its-successor`.

**Cost.** Two fields at the end of each envelope. An old machine that runs an older release is still believed.
