# Two walks of the trash missed a directory that was renamed

**Found by** a tester, a model, with `trash-set-waits-for-a-renamed-directory` and `restore-names-a-directory-that-was-renamed`.

**How it showed.** `trash set` returned before a renamed tree had the policy, and a frame that was then deleted was gone. `trash restore` exited with 0, and left a renamed directory empty.

**Cause.** Both go by names. A rename takes a directory from a name that the walk has not reached to one that it has passed.

**Fix.** A move that changes a directory's policy is waited for, if `set` is waiting for any directory above its old place. Only such a move reads those.
A restore goes through the live directories once more, and fills those that it has not. Our first fix knew them by path, and a second tester broke it with `restore-fills-a-directory-that-took-a-filled-name`. It now goes by inode.
We then repeated the walk until it brought nothing back, and the same tester showed that this never ends beside a job that makes directories and deletes files in them (`restore-ends-beside-a-running-render`).

**What is left.** A restore [still missed](bug-a-restore-missed-a-directory-that-kept-moving.md) a directory that was renamed past both walks. `snapshot exclude` [had the same fault](../backup/bug-scratch-went-by-one-directory.md).

**Tests.** `TestAPolicyIsAwaitedForADirectoryThatMovesPastItsWalk` and `TestARestoreFindsADirectoryThatIsRenamedMeanwhile`.
