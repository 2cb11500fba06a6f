# Open: a restart drops the mounts inside

**Found by** a tester, with `restart-keeps-what-is-mounted-inside`.

**How it shows.** A second filesystem, a local disk or a bind is mounted on a directory of a mount, which dies and is started again. What was mounted inside is gone, and saves to that path succeed in the outer filesystem.

**Cause.** The kernel detaches a mount together with all that is on it, and no path leads through a dead FUSE mount to those. A failed look-up through the dead mount may detach them even sooner.

**What was considered.** None of these was built.

- The new mount cannot take them over, since it cannot open them. The old one could keep descriptors of them for its guard, but they could then never be unmounted.
- It could cover their directories with placeholders, which give errors. The old one must note their paths as they come and go, and the new one must serve nobody else until the covers are on. This is the fix to try.
