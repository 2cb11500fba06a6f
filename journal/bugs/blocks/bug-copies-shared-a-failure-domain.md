# Both copies lay in one failure domain while all was said to be well

## Found by

An independent test of the operator's tools.

## How it showed

With two block servers on each of two hosts, half of the files had both copies on one host (`cases/blocks/copies-are-on-different-hosts`).
Naming racks afterwards changed nothing for old files, nor for new ones in old arenas (`cases/blocks/domains-apply-once-given`).
`init` accepted fewer domains than copies, and writes then hung. `status` said "All is well" each time.

## Cause

A server's default domain was its name. Domains were compared only when a server was chosen, never when a spare was lent or an arena was scanned.

## Fix

The leader takes a server's host for its domain unless it was given one (`arena/domains.go`), so this holds for block servers of an older program too.
Each scan and each loan judges the arena by the present domains, and the healer moves a copy that shares one.
`init` refuses too few domains, and warns of a single copy and of metadata servers that share a domain. `status` names those, too few hosts, and too few writable domains.

A metadata server's domain was accepted and ignored. The control partition's leader now moves replicas apart, at each roll call and with each change of servers (`store/domains.go`).

## Test

`domains_test.go` in `internal/arena`, `internal/store`, `internal/store/host` and `cmd/paddock`.

## Cost

After an upgrade, arenas that have two copies on one host are moved, and so are such replicas. With only as many hosts as copies, writes wait while a host is down.
A filesystem on too few hosts keeps working, but is not called well until its servers are given domains. `arena.Status` has one more optional field.
