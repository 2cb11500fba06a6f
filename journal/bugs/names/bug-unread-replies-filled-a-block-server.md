# Unread replies filled a block server

**Found by** an independent test of the protocol.

**How it showed.** One connection asked for 1 MiB 2,048 times and read no reply. The server grew to 2 GiB.

**Cause.** Only requests counted towards a connection's 128 MiB.

**Fix.** At most 128 of a connection's calls whose replies carry file data run, or wait to leave, at once. The rest wait, holding only their requests.

**Test.** `wire`: `TestOneConnectionHasFewRepliesOfFileDataInMemory`. Case: `unread-replies-are-bounded`.

**Cost.** One mount has at most 128 reads on one server's disk at a time.
