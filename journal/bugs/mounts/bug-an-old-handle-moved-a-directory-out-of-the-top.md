# An old handle moved a directory out of the mount point's tree

**Found by** an independent test of the [top directory's node](../../decisions/requests-of-a-file.md#the-top-directory), before any release had it.

**How it showed.** After one `stat` through `b081fdbd`'s handle of the top directory, `getcwd` and `..` gave `ENOENT` to programs in a directory that had a mount beneath it.
And `mount -a` bound a top-level name that began with `.top` again each time.

**Cause.** That handle leads to FUSE's own root, which is outside the bind mount. Such a directory keeps its node, so the look-up moved it there. mount(8) takes a path that begins with the mount's root for one that has it already.

**Fix.** A look-up outside the top gets a node of its own. The top's name is `.paddock-top`.

**Test.** `TestBothHandlesOfTheTopDirectoryAreGoodOnAnotherMount`.

**Still open.** The kernel refuses `..` in a directory that it has outside the bind mount's root: `earlier-handle-of-the-top-leads-to-parents`. It sends no request first that could move the whole path.

A second reader, a model, built none of these:

| Idea | Why not |
|---|---|
| Have the old handle lead to the top | It names node 1, which the kernel always has, and so never asks for. It refuses a look-up that gives that node. |
| Bring the directory beneath the top at the step that precedes `..` | The top may have that name already, with a node that has mounts and users. That is the bug above. |
| Mount FUSE's root again | That is a cure, but every path then costs [one more request](../../decisions/requests-of-a-file.md#the-top-directory). |
