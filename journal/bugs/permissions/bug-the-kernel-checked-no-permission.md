# The kernel checked no permission

**Found by** independent tests of the mount.

**How it showed.** An ordinary user ran a program as root seconds after its setuid bit was cleared, opened root's device node through
io_uring or `/proc/self/fd`, watched a closed directory with inotify, read a program that it could only run, and walked out of a closed
directory by `..`. A member of a barred group read a file on a mount in its own PID namespace. `fs.protected_symlinks` and its kin did not apply.

**Cause.** We mounted without `default_permissions`, and checked each request ourselves. But the kernel does all of the above with no request.

**Fix.** Every mount has `default_permissions`, and is `nosuid` and `nodev` unless told otherwise. The servers still check. The guess from `/proc`
that guarded FIFOs and devices is gone, and so are [the look-ups that were answered by guess](bug-look-ups-were-answered-by-guess.md),
by which a user could make the kernel keep an old mode.

The kernel now asks for attributes while it holds locks: in `link`, `setxattr` and `utimensat`. A `stat` of a growing file waits for a thread
that needs the root's lock, so that would deadlock. Those callers are answered without the wait, and it ends with `--patience` for any that `/proc` does not show.
That thread has since been given [a way that needs no lock](../maps/bug-calls-deadlocked-on-the-top-directory.md).

**Test.** `mount`: `TestTheKernelChecksWhatItDoesNotAskAbout`, `TestSetuidAndDevicesCountOnlyIfAskedFor`. Cases: `cleared-setuid-stays-cleared`, `device-needs-permission`,
`inotify-needs-permission`, `execute-only-is-not-read`, `dot-dot-needs-search`, `sticky-holds-under-overlay`, `barred-group-is-refused-own-pid-ns`, `ring-has-its-callers-groups`.

**Cost.** One more request for each directory of a path, which goes to a server if the directory has just changed; [costs.md](../../costs.md) has the timing.
Setuid programs and devices need `-o suid,dev`. The kernel no longer passes `access` on, so it does not show that root is squashed, and it judges `fchmod` by
the owner that it last heard of ([docs/posix.md](../../../docs/posix.md#permissions)).
