# A revoked metadata server could open a block server

**Found by** a review of [an earlier fix](bug-a-block-server-waited-for-a-founder.md).

**How it showed.** In a test, a block server that had missed a revocation asked the revoked server first, heard that nothing was revoked, and admitted it.

**Cause.** One server's word opened it. Only the last caller was called back, so a thief could also crowd out the others.

**Fix.** It takes the word of two servers with different credentials, and calls back every caller. It settles for one after 2 s, or at once if it knows of no other.

**Test.** `credential`: `TestOneServersWordDoesNotOpenANetwork`.

**Cost.** A block server that reaches only one metadata server opens 2 s later. If that one is the thief's, it cannot know better until it reaches another: to wait for good would let one cut link stop it.
