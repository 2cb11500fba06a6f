# `bench populate` printed its retries

**Found by** a test in CI, on a busy machine.

**How it showed.** The command should fail with one line, and printed the log of a retried write above it.

**Cause.** It logged as much as a server does, and a block server was slow.

**Fix.** It logs only warnings, unless `PADDOCK_LOG` asks for more.

**Test.** `cases/mounts/populate-keeps-retries-out-of-its-output`, which failed 4 times of 4 at `e5d04e3`.

**Cost.** None.
