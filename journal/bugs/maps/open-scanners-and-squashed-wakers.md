# Open: a scanner with one thread, and a waker that is squashed

**Found by** a tester of the fixes for scanners and mutexes. `b081fdbd` has both, and no fix has been tried.

- `scanner-stalls-no-write-back`: the scanner's read of a map with dirty pages goes through `TakeStores` to `reopen`, which waits for the scanner's own verdict. It failed 5 runs of 5.
- `squashed-lmdb-writers-take-turns`: by reading, the mount opens the file as squashed root to wake a waiter, and is refused if its mode is 600. It failed 2 runs of 2.
