# A create acted before the kernel had checked it

**Found by** an independent test of the manual's caveats.

**How it showed.** An `open` with `O_CREAT` and `O_TRUNC` gave `ETXTBSY`, and had emptied a program that another node had just linked there. Under `nosymfollow`, a user's link got root's file emptied.

**Cause.** A create that found its name taken opened what was there, or followed it. The kernel takes such a reply for a new file, and checks it late or never.

**Fix.** Every create is exclusive. If the name is taken the kernel is sent back to it, and makes an ordinary open. On what may be its last try the mount opens the file, or follows the link, only if nothing is seen that the kernel could refuse, and gives `ESTALE` otherwise. The mount cannot see a security module's rules there.

**Test.** `refused-create-truncates-nothing`, `create-heeds-nosymfollow`.

**Cost.** Whoever loses a race to create makes up to four more calls to a server.
