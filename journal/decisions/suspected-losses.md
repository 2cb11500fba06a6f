# Suspected losses in the servers, and what became of each

These were leads from reading the code at `f7c9a75`, or limits that its documents admitted.

| Suspicion | Outcome |
|---|---|
| A block server that is left out of a restore deletes restored files | Shown, and [fixed](../bugs/backup/bug-left-out-server-deleted-restored-files.md). |
| A piece stays marked lost, so proofs skip it | Shown, and [fixed](../bugs/writes/bug-lost-mark-excused-a-found-piece.md). |
| A rescue ignores pieces that a copy lacks; unreadable, unpublished bytes are not compared | Shown, and [fixed](../bugs/blocks/bug-unreadable-copy-was-dropped.md). |
| A lost server that returns has its only sound copy dropped | It is offered and proved first: see [the rule](../bugs/blocks/bug-caught-up-without-proof.md), and the case `recovered-file-keeps-its-last-sound-copy`. |
| An older leader drops an arena's `Missed` | Not possible in an upgrade from `f7c9a75`, which has that field. It does drop `Unproved`, so finish an upgrade before a drain. |
| An idle reader keeps old bytes after an overwrite of the same size and time | Shown, and [fixed](../bugs/reads/bug-readers-got-the-kernels-old-pages.md). |
| Reads fail while the only sound copy is away, and a rebuild copies rot | The rebuild is [fixed](../bugs/blocks/bug-new-copy-stayed-rotten.md). Nothing can serve those bytes meanwhile. |
| A salvage picks a log without a committed entry | [Fixed](../bugs/backup/bug-salvage-chose-a-log-without-a-commit.md), as far as any survivor knows. |
| With one copy, a server on an old disk is called caught up | [Fixed](../bugs/blocks/bug-caught-up-without-proof.md). Damage to its journal still loses what followed, and fsck names those files. |
| Counters of epochs and tokens are not checked | [Fixed](../bugs/writes/bug-counters-were-not-checked.md). |
| A late merge leaves bytes behind; a repack skips pieces | Fixed: [the first](../bugs/blocks/bug-late-merge-outlived-a-drop.md), and [the second](../bugs/blocks/bug-repack-skipped-pieces.md). |
| A server and all its witnesses go back to one moment | Shown by `old-disks-of-all-witnesses-are-noticed`. [No fix is possible](../bugs/store/bug-all-witnesses-went-back.md): every disk is then as it would be after a pause, and mounts keep nothing. |
| Every server starts with neither its disk nor its note | [Fixed in part](../bugs/store/bug-late-disks-needed-a-note.md). The rest is shown by `late-disks-need-no-record`. Every host is then as at its first start. Only a separate order to found could tell the two apart, and servers must start without one. |
