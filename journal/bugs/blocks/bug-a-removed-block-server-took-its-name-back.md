# A removed block server took its name back

**Found by** an independent test of the core, by reading.

**How it showed.** In a test, a machine that started under the name of a running block server displaced it. The running one's copies then counted for nothing.

**Cause.** A registration overwrote the address, whoever had it.

**Fix.** One from another address and another disk is refused while the recorded server answers. The newcomer stops, and says why.

**Test.** `arena`: `TestAnotherMachineDoesNotTakeTheNameOfAServerThatIsUp`.

**Cost.** Stop a server before its replacement starts elsewhere. While the recorded one is down, a namesake still counts as its replacement.
