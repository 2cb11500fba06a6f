# The NFS export believed any user

**Found by** an independent test of gateways.

**How it showed.** An ordinary user gave libnfs another user's number, and read that user's private file.

**Cause.** The example export served every address and every port.

**Fix.** It serves only the clients that it names, and only from privileged ports.

**Test.** `nfs-export-believes-no-ordinary-user`.

**Cost.** The operator must name the workstations. macOS needs the mount option `resvport`.
