# Five ways to believe an old disk, each with its end

The known issues listed five, all known from reading.

| Way | End |
|---|---|
| Whole machines go back with their notes | [Proof](../../docs/store.md#why-no-server-can-know). It assumes that a power cut must need no operator, and that the machines have no counter which survives being put back. |
| A first start on a mount point that nothing lists | [Proof](../../docs/store.md#a-disk-that-comes-after-the-first-start) for the first start. The empty disk is not believed at the second, and `status` no longer advises only a repair, which would have given the hidden files up. `disks-mounted-over-the-data-are-not-believed` moves the data and reads it. |
| A block disk's last second, in retired arenas | Cure. A tenure ends only once the stored tallies count all that was written in it. |
| Servers that could not write their notes, and copies of format 1 | Refusal. Such a server does not start. One whose note fails later acknowledges nothing. A disk whose note has no mark waits for the authority. |
| A revoked administrator or server, while the list is incomplete | [Proof](../../docs/security.md#servers-that-may-have-forgotten-a-revocation). It assumes that a restore must work when the authority is lost. |

[A second reader](../fault-tests.md#the-fourth-reading) found that the second proof holds, and that the last held only for the way to restore of that time. It has since been [cured](forgotten-revocations.md).

## What was weighed

| Option | Outcome |
|---|---|
| Refuse a first start on the root filesystem, or anywhere but at a mount's root | Not built. The manual puts data in `/var/lib/paddock`. Nor is it exact: a container binds a bare mount point as it does a disk. |
| After a block server's restart, check every arena that was lent since its last quiet moment | Not built. One idle tenure keeps that moment from advancing, so writes would wait for a number of surveys that has no bound. |
| Go on ahead of a note that hangs, as before | Replaced. It kept a farm working when all notes shared one hung store, but changes were then confirmed that no note knew of. |
| Admit no administrator until the authority has signed | Not built. A lost authority would need a flag on every server, and the servers would have to refuse each other, though a restore needs their Raft groups. |

## What it costs

The end of a tenure takes one more call to each of its block servers, and usually one more transaction. A hung note stops its server. An upgrade from format 1 needs one command beside the authority.
