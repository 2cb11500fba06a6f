# The kernel still answered some renames from outside the mount's PID namespace

**Found by** reading the code of [an earlier fix](../writes/bug-a-second-try-met-a-twin.md), which caused the first half.

**How it showed.** Two nodes both claimed one file, in 16 of 300 races, if a file had just been opened under the new name (`cases/one-rename-wins-beside-opens-own-pid-ns`).
Under `RENAME_NOREPLACE` the loser got `EEXIST` in 61 of 500 (`cases/rename-error-is-true-own-pid-ns`).

**Cause.** The mount could not tell such a rename's look-up from an `open`'s. So it gave no twin for a second after an `open` had met one, and a twin does not stop `EEXIST`.

**Fix.** A rename holds its directories' locks. Before it disguises a target, a thread of the mount looks up a name there that the kernel never has, which needs a share in the lock.
If that arrives, no rename is under way and the truth is safe. Otherwise the look-up gets `ESTALE`, and the rename starts again and misses its source. The second without twins is gone (`mount/unseen.go`).

**Test.** `mount`: `TestAnUnseenRenameIsKnownByItsLock`, and both cases.

**Cost.** A suspect look-up takes 4 ms, or 0.25 s if its name was suspect just before. `mkdir`, `link` and `open` with `O_CREAT` hold the lock too, and can
[rarely](../../../docs/posix.md#names-and-attributes) get `ESTALE`. Without that 0.25 s, one such `open` in a thousand did, beside processes that kept opening each file under its earlier name.
