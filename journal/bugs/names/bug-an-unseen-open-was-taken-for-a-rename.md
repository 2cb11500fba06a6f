# An unseen caller's open was taken for a rename

**Found by** a test that failed in 4 runs of 122 on a busy machine.

**How it showed.** On a mount in its own PID namespace, an `open` gave `ESTALE` while another node renamed a file to and fro, and neighbours opened it under both names. Nothing held the directory's lock.

**Cause.** A look-up that may be a rename's [gets a twin](../writes/bug-a-second-try-met-a-twin.md), unless a knock shows that the directory is not locked. But the knock only made the mount forget the names that
had been found before it. If a neighbour found the file's other name again just afterwards, the look-up got its twin all the same. Twice running, that failed the call.

**Fix.** A look-up during which another call has had the directory's lock is no rename's, whatever has been found since (`provesNoRename` in `mount/unseen.go`).

**Test.** `mount`: `TestAFileOpensInAnotherPIDNamespaceBesideLookUpsOfItsOtherName`, which shows the bug only now and then. A build that logged each twin gave 447 in 72 runs, all in a directory that had been seen unlocked. With the fix it gave none in 150, and all passed.

**Cost.** None. Such a look-up no longer waits a quarter of a second.
