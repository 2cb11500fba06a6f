# Open: a scanner with one thread, and a waker that is squashed

**Found by** a tester of the fixes for scanners and mutexes. `b081fdbd` has both.

- `scanner-stalls-no-write-back`: the scanner's read of a map with dirty pages goes through `TakeStores` to `reopen`, which waits for the scanner's own verdict. It failed 5 runs of 5.
- `squashed-lmdb-writers-take-turns`: by reading, the mount opens the file as squashed root to wake a waiter, and is refused if its mode is 600. It failed 2 runs of 2.

**What was tried for the scanner.** With `TakeStores` left out of a scanner's reads, the case held in 27 runs of 27. That was not kept: such a read could then miss a store that was made while another thread faulted on the same page, which is a wrong answer.
The fix that is left is to lay the kernel's own pages over a scanner's read, where they differ. That needs no open.
