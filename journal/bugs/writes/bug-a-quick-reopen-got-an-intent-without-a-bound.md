# A writer that reopened its file at once got an intent without a bound

**Found by** the recorder, in one run.

**How it showed.** A task created a file, closed it, opened it again and wrote within it. Its node died, and a rerun that overwrote the whole file did not make that complete.

**Cause.** The create's intent has no bound, and waits 10 ms to be removed. The second writer took it over, or stored its own without a bound while the removal was on its way.

**Fix.** A first write within the file has such an intent removed, and then stores its own. Appends still take it over, at no cost.

**What is left.** The kernel reports the first writer's last close a moment after it has returned. A write that comes before that still shares its intent, and so does one that waits a second for the removal.

**Test.** `TestAWriterThatReopensItsFileAtOnceStillKeepsWithinIt`.
