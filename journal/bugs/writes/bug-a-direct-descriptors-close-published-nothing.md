# The close of an io_uring direct descriptor published nothing

**Found by** a tester, a model, with no fault.

**How it showed.** A program opened, wrote and closed files through a ring, with a direct descriptor. An open on another node just after the close found 96 to 99 of 100 without their bytes.

**Cause.** Only the close of a descriptor sends a `FLUSH`. A file that is registered with a ring needs none, and its `RELEASE` comes after the close has succeeded.

**Fix.** The last part of a ring's write does what a close would before it is answered, unless its open file is seen to have a descriptor (`mount/write_registered.go`).
To make other nodes' opens wait instead would need a new mark at the servers, and would give the close neither its error nor its durability. That was not built.

**Test.** `close-of-a-registered-file-publishes`, which fails on `b081fdbd`, and the tester's `close-of-a-direct-descriptor-publishes`.

**Cost.** Each such write waits for a publication.

**What is left.** The mount must know that the part is its call's last. It does not if the program has used the ring's entry again before the write begins (`close-of-a-direct-descriptor-publishes-an-unfound-write`), nor for a ring's `splice`.
Any part of 256 bytes or more may be followed by another, so to publish it could show half of a `writev`. We kept the late publication there.
One thing is left to try: answer such a part one byte short. From Linux 6.0 the ring sends the rest again, and a rest of one byte would prove the end. But the inode's lock is free in between.
