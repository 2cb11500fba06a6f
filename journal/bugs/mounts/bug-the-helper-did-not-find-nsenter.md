# The helper did not find nsenter

**Found by** a new case for `mount -a`.

**How it showed.** `mount -N` failed with `"nsenter": executable file not found in $PATH`.

**Cause.** mount(8) runs a helper with no `PATH`.

**Fix.** The helper then uses the usual one.

**Test.** `mount-all-skips-what-is-mounted`.
