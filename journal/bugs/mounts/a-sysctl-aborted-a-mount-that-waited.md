# A sysctl had the kernel abort a mount that waited for a lock

**Found by** a reviewer, a model, by reading.

**How it showed.** We could not set the sysctl on a shared machine. A build that asked the kernel for a timeout of 15 s showed the effect: a `flock` that waited for another node got `ECONNABORTED` after 29 s.

**Cause.** From Linux 6.15, `fs.fuse.default_request_timeout` and `fs.fuse.max_request_timeout` abort a connection once any request has grown that old. Both are off by default.

**Fix.** Where the first is set, the mount asks for the longest time that it can, 18 hours. That same build shows that the kernel heeds the request.

**What remains.** No mount can exceed the second. To refuse such machines would stop mounts that work today. The abort is now an ordinary end, which leaves no old page.

**Test.** `TestOnlyAMachineWithADefaultTimeoutIsAskedForTheLongest`.
