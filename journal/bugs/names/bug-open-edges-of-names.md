# Edges of names that are still open

**Found by** reading the code, and an independent test of the fixes for names.

**How it showed.** Six cases fail: `unseen-mounts-follow-a-rename`, `getcwd-survives-a-local-rename`, `moved-bearer-is-found-beside-renames`, `rename-error-is-true-own-pid-ns`,
`squashed-root-is-told-no-of-a-directory` and `squashed-root-may-write-through-an-overlay`.

**Cause.** The kernel does not tell a filesystem what is mounted on it or worked in, and moves a name only if a lock happens to be free. Nor does it say what a look-up or a stat is for.
Two of the six came with fixes, and held before them: `moved-bearer-is-found-beside-renames` with the keeping of mounts beneath a moved directory, and
`squashed-root-may-write-through-an-overlay` with the true answer of `access` to a squashed root. Those fixes stay, since the old bugs let writes reach a covered file, and misled every squashed root.

**Fix.** None was tried. To treat every directory as one with mounts would give every program `EINTR`. To hide a target from a caller that cannot be seen would hide it from an `open` too.
A stat for `access` is the same request as one for a step along its path, or an overlay's.

**Test.** Those cases, which are listed as expected to fail.

**Cost.** None.
