# A reader's close kept its lock

**Found by** an independent test of what the manual admitted.

**How it showed.** An `fcntl` lock outlasted the close of a duplicate, and even its process, while a child had the descriptor.

**Cause.** Read-only files were opened with `FOPEN_NOFLUSH`, so only their last close was heard.

**Fix.** Every close is heard.

**Test.** `mount`: `TestTheCloseOfAReadersDuplicateFreesItsLock`. Cases: `exit-frees-a-readers-lock`, `close-of-a-duplicate-frees-a-lock`.

**Cost.** One more request to the mount, and none to a server, for each close of a read-only file. So while the mount itself is paused, a reader's close, exit or exec waits for it, as a writer's does.
