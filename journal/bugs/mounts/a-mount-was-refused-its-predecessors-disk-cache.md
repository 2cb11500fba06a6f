# A mount was refused the disk cache that its predecessor was giving up

**Found by** a tester, a model.

**How it showed.** `umount DIR && mount DIR` failed now and then with "is in use by another mount", and always over a slow link.

**Cause.** The old process keeps its cache, and its port for metrics, until it has taken leave. The new one did not wait for the first, and waited 3 s for the second.

**Fix.** It waits 15 s for each, which covers a farewell.

**Tests.** `TestAMountWaitsForTheDiskCacheOfOneThatIsEnding`, and the case `mount-with-a-disk-cache-starts-again-after-umount`.

**Cost.** A second mount that is given a cache which really is in use is refused after 15 s.
