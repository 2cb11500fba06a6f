# The torture's drives could not be attached

**Found by** the full checks, before any release had it.

**How it showed.** Every test of `torture/drive` gave `ENOENT`.

**Cause.** A drive opens a name that only go-fuse knows, so that the kernel learns not to poll. Look-ups had come to be answered from their frames, past go-fuse.

**Fix.** A drive's requests all go through go-fuse.

**Test.** Any in `torture/drive`.
