# A trial of the manual

A model that had not seen the project read README.md, ARCHITECTURE.md and docs/ at `b2a424cb`, with no source code and no journal.
It wrote down how it thought three things work, and installed a cluster. It then read the code. All judgements here are model-labelled.

## The account from the documents, and what the code says

| Path | The reader's account | The code |
|---|---|---|
| A create | The mount sends one call, of unknown name, to the leader of the directory's partition. One transaction checks the epoch, runs the rule and stores a receipt. The leader recalls grants, logs it and answers. | Right. The call is `Make`. The documents named no call at all. |
| Its data | The mount asks partition 0's leader for an arena, which opens the token. The mount writes to each copy itself (a guess: it might have been a chain). `close` publishes. | Right: `TakeArena`, `block.Open`, `block.Write`, `Publish`. |
| A fence | Partition 0's leader revokes, installs with one transaction in each partition (a guess), closes the tokens, records and hands on. The mount hears at its next renewal. Who marks files incomplete was not clear. | Right. The same leader marks them, while it installs. It waits up to a second for a block server that is down, where ARCHITECTURE.md said that such a server does not hold it up. |
| A rebuild | Partition 0's leader lists a new copy, and the new server pulls it (a guess). Each partition's leader supplies checksums for the proof (a guess). | The pull is right. The proof is run by partition 0's leader alone, which reads the checksums from every partition. |
| fsck | The command takes an exclusive epoch. Whether the rules run in the command or in the servers was not clear. | The command directs, and the leaders examine and mend. |

"Repair" meant a rebuild in some places and `fsck --repair` in others. "The leader" meant that of partition 0 in data.md, and that of any partition in store.md.

## The installation

Nine hosts were made of network, mount and UTS namespaces on one bridge, each with its own `/etc`, `/usr` and `/var`. Six got the .deb, and three the bare program.
systemd was not running, so the units' commands were run by hand as the user `paddock`. **The units, fstab at boot and the .rpm were not tried.**

All of these worked: `init`, `format`, `mount -t paddock` on two nodes, a write on one and a read on the other, a fence beside an open writer, `rejoin`,
an emptied block server and an emptied metadata server, pulled cables, `fsck --repair --verify-data`, a quota, a snapshot and a copy out of it, `snapshot diff`, the trash, a remount, and `backup begin` and `end`.
Thirty files of 2 MiB matched their checksums after the lost disks, the restore from the snapshot and the pulled cables.

| Where the reader was stuck, misled or guessed | The change |
|---|---|
| `make packages` failed in a `git worktree`. | install.md says that it needs a clone. |
| "Skip the lines below that make those" left the reader to work out which. | They are marked. |
| Nothing mentioned `admin.pem`. `paddock status` failed on `m1`, where operations.md runs it, and `snapshot create` and `info` failed on `r1`. | install.md says where each file goes, and operations.md what each command needs. |
| "Every command takes `--dir`" was false of those that act on a mount. `snapshot diff` failed on `admin`, though its page said that the commands take `--dir`. | The same table, and snapshots.md. |
| Before `format`, `status` spoke of old disks and a restore. Straight after it, `status` showed five problems where "All is well" was promised. It said so 3 s later. | install.md says both. |
| The reader took the mount to be named for its credential. It is `r1:/mnt/farm`. | install.md and operations.md give the rule. |
| There was no command for a host without systemd. | install.md has one. |
| runbooks/ had no index, and the reader expected a lost disk to need `fsck`. | runbooks/README.md. |
| "The authority", "note", "mark", "founder", "stand by", "salvage", "proof", "rot" and "the main job" were used before, or without, a definition. | The glossary has them. |

## Statements that the code contradicted

| Page | It said | The code |
|---|---|---|
| security.md | The metrics port shows no file names. | `paddock_quota_used_ratio` has the path of each directory with a quota. |
| limits.md | Leaders are spread by number and not by load. | They move by load (`store/host/balance.go`). |
| limits.md | Mounts do not take turns at a block server. | They do (`block/server.go`). |
| store.md | Calls queue beyond 256 for each processor. | The limit adapts, as overload.md says. |
| torture.md | A deck has 112 storms. | It has 31 kinds in four sizes, so 124. |
| simulation.md | `make sim` runs 250 schedules of each mix. | It runs 60 of `compaction`. |
| block-disk-full.md, trash.md, checking.md | Deleted files' room comes back within seconds. | Not while a snapshot has them. |

A script compared every link, anchor, test name, source file, flag, metric, JSON field and quoted message in the manual with the tree and with `--help`. It found none missing.
The servers' timers and sizes were compared with the constants in the code by reading. Those of the mount, and the measured figures, were not checked.

## What else changed

[docs/walkthrough.md](../../docs/walkthrough.md) names each call of a create, a fence, a rebuild and fsck. The servers' `method` labels showed all of those names in a second run on the same hosts,
but for `block.Mend`, `check.Mend` and `Locate`, which that run did not need. It also followed the runbooks to add a block server and a metadata server, to remove a killed block server, and to `release` a mount.

Sentences whose subject the reader had to guess were rewritten in most pages, and the manual grew from 55,000 words to 59,000. No second reader has tried the new text.
The audit's record of its runs moved from `audit/` to [audit.md](audit.md), since it is a history.

## Seen in the product

As a refill ends, one `paddock status` can have an empty `catching_up`, and yet give a margin of 0. It did so in six of six tries, for the one call that was under way at the end.
The margin is the cautious figure, and the next call is right. With the refill slowed to 8 MiB/s, `catching_up` named the emptied server until it was full, in three of three.
