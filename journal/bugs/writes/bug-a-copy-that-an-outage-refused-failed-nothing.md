# A copy that an outage refused did not fail its target

**Found by** a tester, a model, with a table of ways to write.

**How it showed.** A `copy_file_range` gave `EIO` in an outage, and the task went on. Its later write, its close and its rename succeeded, and a file without its body replaced a good one.

**Cause.** The kernel makes the copy itself, and reads the source first. That read failed, so no write reached the mount.

**Fix.** If an outage fails a request whose caller is in a `copy_file_range` or a `sendfile` to a file of the same mount, that file fails as for a refused write of the same span (`failCopy` in `mount/write_copies.go`).

**Test.** `TestACopyThatFailsAtItsSourceInAnOutageFailsItsTarget`. Case: `copy-that-an-outage-refused-fails-its-target`.

**Cost.** Only a request that fails in an outage pays, with a look in `/proc`.

**What is left.** A source on another mount is not covered, and nor is a program that reads and then writes, and ignores the error of its read.
