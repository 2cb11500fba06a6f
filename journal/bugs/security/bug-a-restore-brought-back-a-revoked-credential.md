# A restore brought back a revoked credential

**Found by** reading the manual, and then a test.

**How it showed.** With the authority on another host, servers that were all put back admitted a credential that had been revoked since the backup.

**Cause.** Their only copies of the revocations were in their data.

**Fix.** A metadata server keeps a second in `joined/`, which is not put back. For new machines, `restore` passes on the notes that it finds before any server serves. If it is run on new machines and away from the authority, nothing there can know.

**Test.** `TestARestoreBringsBackNoRevokedCredential`.

**Cost.** One more small file for each metadata server.
