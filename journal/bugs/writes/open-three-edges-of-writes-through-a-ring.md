# Three edges of writes through a ring

**Found by** a tester, a model, who was trying this release's fixes.

**How it showed.** The close of a direct descriptor published nothing after long `O_DIRECT` writes. A finished write was dropped when its task was killed in the next. And since the first fix for direct descriptors, small writes are ten times slower beside a second writer.

**Cause,** from reading. In the first two the mount cannot find the write's request. In the third it cannot tell which open file a small write names, and so publishes each.

**It is open,** and no fix has been tried. None is known yet.

**Test.** `close-of-a-direct-descriptor-publishes-long-writes`, `finished-ring-write-outlasts-a-kill-in-the-next` and `second-writer-slows-no-ring`.
