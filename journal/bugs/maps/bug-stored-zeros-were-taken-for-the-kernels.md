# A program's zeros were taken for the kernel's

**Found by** an independent test of [the fix for an allocation beside a map](../blocks/bug-an-allocation-cleared-another-nodes-append.md), which caused it.

**How it showed.** A process lengthened a file with `fallocate`, and another node put a record in the new space. While a second process was in a long `msync`, the first read the record in its map, cleared it and synced. The record stayed.
After [the fix for a synced write](bug-a-synced-write-cleared-another-nodes-append.md), the same happened to appended records of a file that was merely open with `O_DSYNC`.

**Cause.** A visitor that had to wait for the file's lock was taken to show that the allocation had not returned, for 10 s after its reply. But the `msync` held the lock, and the page was marked in error.

**Fix.** A call that is about to clear a page is asleep on it, and makes no request. So a page is marked only if the lock stays held while no write, write-back, sync or seek of the file has been in hand for 0.1 s (`activity.holderSleeps`),
and only within a second of the size's rise. A read by the allocating thread ends the doubt.

**What is left.** The mark is still a guess. Within that second, a holder that waits for the page for another reason, such as a `write` from a map of it, has it marked too. So does a sync that gets no CPU for 0.1 s between two requests. And if write-backs never cease, a page that the kernel does clear goes unmarked, as before the first fix.

**Test.** `TestOnlyASilentHolderOfTheLockPutsPagesInDoubt`, `cases/maps/stored-zeros-survive-an-allocation` and `cases/maps/stored-zeros-survive-a-synced-descriptor`.

**Cost.** In that second, a read of pages with bytes in the new space can wait 0.3 s for a sync.
