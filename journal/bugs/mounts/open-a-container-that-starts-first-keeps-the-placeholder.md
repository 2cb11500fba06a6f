# A container that starts before the mount keeps the placeholder

**Found by** a tester of the clients. It is a false error, and a regression: on `b081fdbd` the mount propagated into the container, which saw a bare local directory until then.

**How it shows.** A container binds the mount point with `rslave` while the mount waits for its servers. Once they have come, each of its calls gives `ESTALE`.

**Cause.** The bind is of the placeholder. Since `c28da445` the mount goes beneath that, and so reaches none of its binds.

**Why it is open.** A mount that goes on top does reach them, but it covers a read-only bind with a writable mount, which is the worse bug (`read-only-container-stays-so-after-a-restart`).
Ordering the container runtimes after the mount by default would deadlock a host whose servers run in containers. No other fix was tried.

**Test.** `container-that-starts-first-gets-the-mount`, an expected failure.
