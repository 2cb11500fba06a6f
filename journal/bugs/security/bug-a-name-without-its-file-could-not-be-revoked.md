# A name could not be revoked without its file

**Found by** an independent test of credentials.

**How it showed.** A node's credential had been moved to the node. `revoke` failed, and the node kept its access.

**Cause.** The command loaded the file, to catch a mistyped name or a clock that had gone back.

**Fix.** Without the file it revokes as of now. It then still exits with 1, since the name may be mistyped.

**Test.** `credential-is-revoked-without-its-file`.

**Cost.** None.
