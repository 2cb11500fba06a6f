# A revoked metadata server could open a block server

**Found by** a review of [an earlier fix](../blocks/bug-a-block-server-waited-for-a-founder.md).

**How it showed.** In a test, a block server that had missed a revocation asked the revoked server first, heard that nothing was revoked, and admitted it.

**Cause.** One server's word opened it. Only the last caller was called back, so a thief could also crowd out the others.

**Fix.** It takes the word of two servers with different credentials, and calls back every caller. It settles for one after 2 s, or at once if it knows of no other.

**Test.** `credential`: `TestOneServersWordDoesNotOpenANetwork`.

**Cost.** A block server that reaches only one metadata server opens 2 s later. It [now waits for good](bug-a-wait-made-one-servers-word-enough.md).
