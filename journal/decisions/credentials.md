# Credentials and connections

## Roles, not host names

**Choice:** one authority for each filesystem. A certificate names a holder, a role and the filesystem, and a
peer is checked for its role.

Host names in certificates would tie a server to its address, and render nodes come and go by the hundred with no
stable names. All servers are trusted alike, so checking *which* server answered would add nothing.

## Revocation lives outside the store

| Option | Why not |
|---|---|
| Keys in the control partition | It would need a majority, and a revoked server would be heard by Raft before the store could say no. Block servers have no store. |
| An X.509 revocation list | It names serial numbers, so somebody must keep a record of every credential ever issued to a name. Two lists that are signed at once replace each other. |
| Short lives, renewed by a service | The authority's key would have to be online. |

**Choice:** a revocation is a signed pair of a name and a time, and ends whatever was issued to that name before
then. The time of issue is in the serial number. Nodes keep the latest for each name, which merges in any order, and
compare a digest with the metadata servers. The price is a moment, after a server starts with no disk, in which it has
not heard.

## A flood drops the oldest stranger

A limit on unfinished handshakes that refuses newcomers lets anyone with a few thousand idle sockets shut out the
farm. Dropping the oldest makes an attacker open thousands of connections within one honest handshake.

## Buffers under TLS

`crypto/tls` makes a system call for each 16 KiB record, in each direction. `credential.socket` gathers them in a borrowed
256 KiB buffer, so an idle connection holds none. In three runs of `go test -bench Stream ./internal/credential` on a
quiet machine, one loopback connection carried 1,023-1,323 MB/s bare and 1,424-1,774 MB/s buffered.

A wrong turn: the benchmark hung at first. A large first write made TLS shake hands while the buffer was held, so the
hello never left. `Dial` and `Identify` always finish the handshake before anything is written.

## Starting and stopping nodes

- **A pidfile can lie**, since a number is used again after SIGKILL. Each node also holds a lock beside it, and `down` asks the kernel who has that.
- **Ports** come from outside the range for outgoing connections. Otherwise a mount that redials a dead server can be given that server's own port.
  Probing them was not enough: on a machine that was starting dozens of clusters, a server once found its port taken. `internal/cluster/ports.go` now reserves them.
- **`up` waits as systemd does**, on `$NOTIFY_SOCKET`, so there is one meaning of ready and every test uses it.

## What the rehearsal on separate hosts found

Following `docs/install.md` in namespaces, a second `mount -a` failed. mount(8) compares the source in fstab with the
mount table's, which said only "paddock". `mount.paddock` now passes the source on. The rehearsal also resolves each host's
own name to 127.0.1.1, as Debian does, which is why a server that is known by name listens on every interface.

## The demo's refused write

The first version froze a mount at a random moment of a long write, and waited in vain for a block server to refuse it. A
woken mount may hear of its fence, or wait on a metadata server, before it sends any data. The demo now freezes it between
two writes, and freezes the metadata servers while it wakes, which leaves the token as the only thing in its way.
