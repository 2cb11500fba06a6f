# A map lags behind a read

**Found by** an independent test of [the fix for a store over an append](bug-a-store-over-an-append-was-lost-after-a-write.md).

**How it shows.** Another node appends a record. A process reads it with `pread`, and turns to its map. An `fstat` in between avoids all three of these.

| Case | What happens | At `252704b` |
|---|---|---|
| `store-over-an-append-survives-beside-a-writer` | On a crowded processor, while another process here writes further on in the append, 4 to 20% of synced stores over the record are lost. | The same kind of loss |
| `map-has-what-a-read-has-returned` | Touching the record's last byte gives `SIGBUS`. | The same |
| `fault-beside-a-writer-is-prompt` | In the first case, about one fault in ten takes half a second. It came with that fix, whose bug was worse. | Seldom |

The first and the last are races, and hold in about half of their runs.

**Cause.** Inferred. A direct read does not raise the kernel's size. The fault's own read tries to, but no offer is taken while another write waits for the page. `insist` runs out of tries, and the write-back stops at the old size.

**Tried.** That fix cured the loss where there is no second writer. Nothing was tried for the rest. Raising the size before a direct read of a mapped file returns might cure all three.

**Seen beside it, and not followed.** Stores were also lost beside `O_DSYNC` appends, in 8 rounds of 31, probably for the same reason. Another node's record was once wrong, in 238 rounds at `cdb1095`; that did not repeat.

**Since fixed.** The cases above hold now that pages are kept only under [delegations](../../../docs/delegations.md). Which change cured each was not traced.
