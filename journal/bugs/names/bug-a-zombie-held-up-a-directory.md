# A zombie held up a directory

**Found by** a tester, a model.

**How it showed.** A child had looked up a name, exited, and not been waited for. Once another node replaced that name, every path through the directory waited for `--patience` and gave `EIO`.

**Cause.** A lease runs until its reply is seen to have been taken. A zombie has no stack, is not asleep and uses no processor, so it passed none of the three tests.

**Fix.** A zombie counts as ended, here and wherever else the mount waits for a thread: in a read of pages, in a change of size, and in the census after a fence.
An opener that is a zombie now also sends the mount looking for its children among all processes, since the kernel has given them another parent.

**Test.** `TestAZombieHasEnded`. Case: `exited-child-holds-up-no-directory`.
