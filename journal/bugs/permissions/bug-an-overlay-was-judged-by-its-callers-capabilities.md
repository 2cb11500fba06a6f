# An overlay was judged by its caller's capabilities

**Found by** a tester, a model.

**How it showed.** In a rootless container with a lower layer on the mount, an ordinary user got `EACCES` from its own private files.

**Cause.** An overlay acts as its mounter. The request had the mounter's user, but the mount read the capabilities of the calling thread, which had none.

**Fix.** After a refusal, a request that an overlay makes as another user than its caller is tried with `CAP_DAC_OVERRIDE` over the container's users. The kernel has judged it by the mounter's true capabilities by then.

**Test.** Case: `rootless-overlay-serves-its-containers-users`.

**Cost.** A refusal reads the caller's map of users. A change to an upper layer on the mount is not tried again.
