# A fenced node's failed task blocked its rerun

**Found by** an independent test of the guard against renames.

**How it showed.** A task had an unsynced log at a fence, and then failed after starting a subprocess, or was killed on a mount that may not trace it. No node could rename the log's directory.

**Cause.** A child's close of its inherited descriptor passed for a writer that goes on without an error. So did every exit of an untraced process, whose exit code reads as 0.

**Fix.** A close by a descendant of the open file's last writer reports nothing: the writer's own decides. A kill is also seen among the process's pending signals, which anybody may read.

An untraced writer that fails by itself cannot be told from one that goes on. Its loss is still reported, since silence would let an empty file replace a good one.

**Test.** Cases: `failed-task-of-a-fenced-node-blocks-no-rerun`, `killed-task-of-a-fenced-node-blocks-no-rerun`. `fenced-shell-publish-keeps-a-version` shows that a writer that goes on is still reported.

**Cost.** A failed close reads a few more files in `/proc`. A fenced writer that ignores the error of its own `close` is not reported, whatever its children do.
