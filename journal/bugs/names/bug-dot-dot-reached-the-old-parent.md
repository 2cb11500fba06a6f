# ".." reached the old parent, and two locks of one directory missed each other

**Found by** reading the code, and then shown by `old-parent-is-never-reached`.

**How it showed.** Another node moved the directory that a task worked in. `mkdir ../made` then made its directory in the old parent, every time.
Where the mount could not follow the move, two opens of that directory on one node both got its `flock`.

**Cause.** The mount guessed from `/proc` whether a call would go to "..", and let the others pass. It could not see into a chain of symbolic links, or an unseen call.
It also took `filename_create` on the stack for a sign that the path had been followed, though that function follows it.
An open of a directory's second node was refused only on the kernel's first try.

**Fix.** No step passes through a directory that the kernel has in the wrong parent: the mount moves it, or gives `ESTALE`. If its name has gone to a second node, it is put in the right parent under a hidden name.
A directory is open by one node at a time, on any try.

**Cost.** Where the mount cannot follow a move, paths without ".." now fail too, until the process enters the directory again.
