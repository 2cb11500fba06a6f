# A change that replaced nothing excused a loss

**Found by** a tester, a model, on real mounts. The truncation was known before from reading.

**How it showed.** A write was dropped in an outage while a truncation or an `fallocate` waited, or after another node's truncation. The first `mv tmp current` then put a file that was half zeros over a good one.
With no outage, one node closed its half of a file and the other node died with its own unpublished. The second try of the rename succeeded.

**Cause.** A broken intent barred a replacement only while the file had exactly its version. Every change raises the version, whatever it supplies and whenever it was begun.

**Fix.** Only bytes that replace the lost ones count (`fs/namespace/intent_missing.go`).

- A fence, and the first report of a loss, give the intent the file's present version, unless the file has been emptied since the writer left it.
- An intent lists the spans that are `Missing`. A mount reports those of the pieces that it dropped. For a dead writer, or stores to a map, the span is every offset.
- Each change takes the intent along to its version. A write at an offset, or a truncation, takes what it covers out of the spans, and the bar ends with the last of them.
- An append, an allocation, and the mount's own copy of a sliver or of fragments replace nothing.

The bar is still "the same version", so a server of level 1 keeps it. Such a server drops `Missing`, which then means every offset. Its own changes still lift the bar, as they did before.

**Tried and rejected.**

| Option | Why not |
|---|---|
| Carry intents only across truncations and allocations | It misses another node's tile. |
| Only emptying cures | A program that hears of a failed write, and writes those bytes again, would be refused for good. |
| A dead writer's file is whole once all its present bytes are overwritten | The lost bytes may lie beyond its end. A rewritten header would excuse a lost body. |
| An append cures a lost append | `echo b >>f; echo c >>f` cannot be told from a retry. |

**Test.** `TestOnlyBytesThatReplaceTheLostOnesMakeAFileComplete`. Cases: `waiting-truncation-excuses-no-loss` and `earlier-tile-excuses-no-dead-writer`.

**Cost.** A plain create, write and close read and store nothing more. A truncation, or a write at an offset, reads the standing of each other node that is writing the file.
A rerun that overwrites a dead writer's file in place, and never sets its length, is now refused every replacement, where it was refused one, [unless the dead one had stayed within the file](bug-a-rerun-in-place-never-mended-a-dead-writers-file.md). So is a log that has lost a line, and a file that was rewritten in place before its loss was reported.
Each can be copied, and the copy moved. A log that has been appended to can still take a free name, after one refusal.
