# The look-up before a create, rename or unlink was answered by guess

**Found by** independent tests of the mount.

**How it showed.** An `open` with `O_CREAT|O_TRUNC` of a running program failed with `ETXTBSY`, and had emptied the file. A user who kept
trying to unlink a program made the kernel keep a setuid bit that had been cleared.

**Cause.** To save a round trip, such a look-up was told what the kernel believed already. The kernel then sent a create for a file that existed, and made
its own checks only afterwards. Keeping the made-up attributes out of the kernel also made it discard true ones.

**Fix.** The guess is removed, with all that it needed: the reading of paths from the caller's memory, and the record of what the kernel held at each name.

**Test.** `mount`: `TestTheKernelChecksWhatItDoesNotAskAbout` ("a create opens a file in a closed dir", which fails with the guess once the kernel checks
permissions), and "a refused open truncates nothing" in `TestChangesAreJudgedByWhatIsThereAndNotByWhatTheKernelBelieves`. Cases: `refused-open-truncates-nothing`, `cleared-setuid-stays-cleared`.
A file that another node makes between the look-up and the create can still be emptied by an open that the kernel then refuses.

**Cost.** One more round trip for each create and unlink, and two for a rename, with the directory locked. See [costs.md](../../costs.md).
