# A starved bystander held up the recall of every input

**Found by** a tester, a model, with `idle-job-holds-up-no-input`. `b081fdbd` has it too.

**How it showed.** A job of idle priority read a local file on a busy core. It had an io_uring, and no file of Paddock's. Another node's overwrite of an input waited 10.6 s, and the next `open` here gave `EIO` after 120 s.

**Cause.** A ring can read any file, so its process is a suspect for all. A recall waits until each suspect is seen outside a read of pages, and did not ask whose pages those were. It also trusted a thread's stack only if that had had no processor since the first look.

**Fix.** A stack with the `read` of ext4, XFS or Btrfs, and no frame of FUSE, is not in a read of ours. A first form took any frame of theirs, which a tester saw would excuse a read of ours into a map of a local file (`starved-read-into-a-local-map-sees-one-state`). And a stack is true whenever its thread has stood still for 25 ms (`proc/reads.go`). The overwrite takes 0.2 s.

**Test.** `TestOnlyAnotherFilesystemsFramesExcuseAStarvedReader` judges the stacks. Only the case, which needs a core to itself, covers the wait.

**What is left.** A starved read of another kind of filesystem is still waited for, as is one whose frames a tail call has removed.
