# A synced write that followed a splice was refused

**Found by** a tester of the clients. `b081fdbd` has it too.

**How it showed.** On a descriptor with `O_DSYNC`, a plain `write` at the offset where that thread's `splice` or `io_submit` had ended gave `EOPNOTSUPP`, every time.

**Cause.** The mount tells one call from the next by the thread's count of writes, which those two calls do not move. So it took the `write` for the middle of a call whose buffers it could not read.

**Fix.** It remembers that the last call was seen to be one of those two. A counted write that follows is then a new call.

**Test.** `write-follows-an-uncounted-one`, which fails without the fix.

**Siblings.** No search was made beyond `takeWhole`. A write through io_uring does not move the count either, and is refused on such a descriptor only if it is long.
