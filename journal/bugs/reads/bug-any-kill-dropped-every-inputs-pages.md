# Any kill dropped the pages of every open input

**Found by** a tester, a model.

**How it showed.** A renderer with 1,000 open textures stood for 55 s after an unrelated task was killed in a read.

**Cause.** A withdrawn request may have been a write that has filled pages, so the mount recalls each file that is written through the pages. It chose them by "not direct", which read-only inputs are too.

**Fix.** Only descriptors that can write count.

**Test.** Case: `bystanders-kill-stalls-no-renderer`.
