# What the fixes since `f7c9a75` cost

The main job on an idle machine of 32 cores: 32 mounts, flat out for 10 s, three runs in turn with `f7c9a75`.

| Commit | Files a second | `f7c9a75` beside it | Slowest 1%, ms |
|---|---|---|---|
| `2b9dddc`: the kernel checks permissions, and no look-up is guessed | 1,927 / 1,975 / 1,910 | 4,151 / 4,479 / 4,515 | 101 to 103, against 42 to 47 |

With [the fixes that are held back](held-back.md), at `eb273d4`, the median was 1,676 against 4,022. The others were not timed one by one. The wire's protocol number is unchanged.

| Fix | Cost in speed, availability or format |
|---|---|
| [A block server stayed shut until a founder returned](bug-a-block-server-waited-for-a-founder.md) | The address travels in the TLS handshake, as `addr1:`, which older servers ignore. A revoked metadata server that calls first can open a block server that missed its revocation. |
| [A read that failed was taken for a damaged store](bug-a-failed-read-was-taken-for-damage.md) | A sector that stays unreadable now stops a metadata server, and an operator must replace the disk. It used to refill itself. |
| [A backup that was tried beside its original destroyed the original's files](bug-a-trial-restore-destroyed-the-original.md) | The digests travel in the TLS handshake, as `site1:`, which older servers ignore. A cluster cannot change every one of its addresses without restarting its servers on the way. |
| [A writer said `ENOSPC` beside empty servers](bug-a-writer-gave-up-beside-empty-servers.md) | A true `ENOSPC` can take one try for each nearly full server. |
| [Calls that were given up filled a connection, and waiters shut out the calls that would end their wait](bug-abandoned-calls-filled-connections.md) | A context and a map entry for each call. A connection can hold more: 128 calls or 2 MiB for each method that its credential may use. The notice has method 0, which older servers ignore, so the protocol's number is unchanged. |
| [A salvage lost old files that compaction had moved](bug-compaction-outran-a-down-replica.md) | Scattered space does not come back until that server has returned or been replaced, or room is short. From then on a salvage from that server can still lose moved files. Whole dead pieces are discarded as before. |
| [fsck did not check the counters of epochs and tokens](bug-counters-were-not-checked.md) | An empty scan or two for each join and each new arena. |
| [Empty directories founded a second filesystem](bug-empty-directories-founded-a-second-filesystem.md) | A new filesystem waits for all of its metadata servers, not a majority, unless an operator vouches. A server writes one file in the cluster's directory, once, and warns if it cannot. |
| [A start on an empty directory made the real disk old](bug-empty-start-made-the-real-disk-old.md) | While any partition has no leader, a server with a new disk is not refilled for the others either. |
| [Founders could not change their addresses once the roster had changed](bug-founders-could-not-be-renumbered.md) | One more key in the log's database, which an older release ignores. A server must have started once under this release before only some of the addresses are changed. |
| [`make fuzz` failed at random](bug-fuzzing-failed-at-random.md) | `make fuzz` takes longer on a small machine. |
| [The look-up before a create, rename or unlink was answered by guess](bug-look-ups-were-answered-by-guess.md) | One more round trip for each create and unlink, and two for a rename, with the directory locked. See [costs.md](costs.md). |
| [Changes that waited for one partition stopped a mount's changes in all](bug-one-partition-took-every-slot.md) | One mount can have more changes under way. No change of format or protocol. |
| [A restart believed pages that a failed sync had never written](bug-restart-believed-unwritten-pages.md) | A block server starts with a cold page cache. |
| [A restarted server seemed well before its log was checked](bug-restarted-server-seemed-well-before-its-log-was-checked.md) | "All is well" comes up to half a second later after a restart. |
| [After a restore, an old descriptor wrote into another node's new file](bug-restore-reused-inode-numbers.md) | Inode numbers in partition 0 no longer fit in 32 bits, as those of the other partitions never did. The checker's plan has two more fields, which an older release ignores. |
| [A revocation did not reach added servers, or a block server that started alone](bug-revocation-missed-servers.md) | A block server that starts while it can reach no metadata server serves no reads until it can. Without a leader, `revoke` takes 4 s longer. |
| [A crash in a salvage set aside the last copy of the metadata](bug-salvage-did-not-survive-a-crash.md) | A server with a damaged store does not start until it reaches those copies. Emptying its directory overrules that. |
| [A salvage gave out arena, epoch and token numbers again](bug-salvage-reused-numbers.md) | After a salvage, epochs and arenas have numbers of sixteen digits, and fsck shares out the arenas less evenly. Partition 0 gains two counters, which an older release ignores. A repack that an older release leads would not end after a salvage by this one. |
| [After a salvage, adding servers took the votes of others](bug-salvage-reused-roster-versions.md) | None. The skipped IDs are entries of removed servers, which every release understands. |
| [The kernel checked no permission](bug-the-kernel-checked-no-permission.md) | One more request for each directory of a path, which goes to a server if the directory has just changed; [costs.md](costs.md) has the timing. Setuid programs and devices need `-o suid,dev`. The kernel no longer passes `access` on, so it does not show that root is squashed, and it judges `fchmod` by the owner that it last heard of ([docs/posix.md](../docs/posix.md#permissions)). |
| [The last founder never mended its store](bug-the-last-founder-never-mended-its-store.md) | One more file in the data directory, which older servers ignore. |
| [Two salvages at once crashed the servers for good](bug-two-salvages-mixed-their-logs.md) | The reply to `host.AskEndings` has two more fields, which an older release ignores and leaves out. |
| [`up` started nothing beside an added server](bug-up-took-an-added-server-for-a-mount.md) | None. A server that an older release started is still taken for a mount. |
