# An owner gave a file back to a group that it was not in

**Found by** an independent test of the mount.

**How it showed.** Root on another node moved an open file to another group. On a mount in its own PID namespace, the owner's `fchown` moved it back (`cases/old-group-is-not-given-back-own-pid-ns`).

**Cause.** The mount took an unseen caller for a member of any group that the kernel let it name. But the kernel also lets an owner name the group that it believes the file to have.

**Fix.** The mount remembers the group that it last told the kernel for each node, and infers nothing from that one. For half a second after it has told of a new one, a change to the old one gets `ESTALE`, and the kernel judges it again.
A reply that the kernel discards, as beside a write, still leaves it with an older group than the mount believes.

**Test.** `mount`: `TestAnUnseenOwnerCannotGiveAFileBackToItsOldGroup`.

**Cost.** One map entry for each node that the kernel holds. On such a mount, a true member who undoes another node's change of group by `fchown` can be refused until it has used `fstat` and tried again.
