# `block remove --force` could give up a server that was up

**Found by** reading the code.

**How it showed.** In a test, a running server was removed with `--force` and restarted before its copies had moved. It was forgotten, with the only copy of an arena.

**Cause.** The flag is for a server that is down, but the order was stored for any. One missed probe then sufficed, and a server that was up skipped the wait for fsck after a salvage.

**Fix.** For a server that answers when the order is given, a plain removal is stored.

**Test.** `arena`: `TestForceGivesUpNothingOfAServerThatWasUp`.

**Cost.** If that server then dies for good with the only copy of something, the command must be repeated.
