# Limits that the documents admitted, and that no test showed

**Found by** reading the known issues, and the costs of other fixes. **Those that [cases/expected-failures](../../../cases/expected-failures) lists are still open.** The others have since been fixed, some only in part, and each has its own file.

**How it showed.** Each of these cases fails, and holds with `CONTROL=1`.

| Case | What it saw | Cause |
|---|---|---|
| `killed-task-spares-its-rerun`, `killed-tasks-stores-spare-its-rerun` | 100,000 bytes of a dead task's in its rerun's output | A killed task's bytes are dropped if the file changes first, but not its appends, nor stores after its last close. |
| `failed-change-takes-no-effect-later` | A rename gave `EIO`, and later replaced its target | The mount could not reach the server to withdraw it. |
| `synced-filesystem-survives-without-a-loop-device` | None of 1,700 synced bytes survived | The kernel passes `syncfs` only to a `fuseblk` mount. |
| `maps-on-two-nodes-keep-both-stores` | One of two synced stores was lost | A page is written back whole. |
| `read-into-a-mapping-survives-own-pid-ns` | 62 of 200 tiles were lost | The mount cannot see where a read's buffer is. |
| `store-that-restores-a-byte-survives` | 20 of 20 stores were lost | [Such a byte](../maps/bug-a-store-into-a-synced-page-was-lost.md) looks as if nothing was stored to it. |
| `calls-behind-failing-ones-cross-no-fence` | 12 to 20 of 20 old renames replaced newer frames | The mount's wait for old calls was bounded. [Since fixed.](../fences/bug-a-busy-mount-took-minutes-to-rejoin.md) |
| `sendfile-is-prompt`, `sendfile-gives-a-whole-write` | Old bytes after 0.3 s; a third of a write and then an end | [The kernel serves its pages without asking.](../reads/bug-readers-of-pages-get-wrong-bytes.md) |
| `whole-copy-own-pid-ns`, `whole-append-from-its-own-map` | Another node saw part of one call | The mount [cannot see the copier](../writes/bug-a-copy-was-published-in-steps.md), or [must publish to serve the writer's fault](../maps/bug-a-write-from-its-own-map-waited-for-itself.md). |
| `damaged-link-target-is-noticed` | A wrong target, and a clean fsck | A row has no checksum of its own, and one replica has nothing to compare with. |
| `revoked-server-opens-no-block-server` | A revoked credential was answered | [After 2 s one server's word is enough.](../security/bug-a-revoked-server-opened-a-block-server.md) |
| `calls-pass-one-unreachable-server`, `one-unreachable-server-fences-no-locker` | `EIO`; both mounts were fenced | [Only renewals are passed on](../fences/bug-one-unreachable-server-fenced-every-mount.md), and not a locker's. |
| `some-deletes-reach-a-full-server` | `ENOSPC`, with half of the files deleted | [No state is dropped before the snapshot is whole.](bug-deletes-never-reached-a-full-server.md) |
| `quota-stops-no-metadata-server` | The server stopped | [Only block servers take `EDQUOT` for a full disk.](../store/bug-a-quota-stopped-block-servers.md) [Since fixed.](../store/bug-a-quota-stopped-a-metadata-server.md) |
| `block-server-without-room-ends-on-sigterm` | It still ran after 20 s | Its calls wait for [a journal that waits for room](../store/bug-small-writes-took-the-last-of-a-quota.md). [Since fixed.](bug-a-block-server-without-room-ignored-sigterm.md) |
| `reachable-block-servers-count-as-up` | `status` had two running servers down | [Only the leader probes them.](bug-a-leader-cut-from-the-block-servers-stopped-all-writers.md) |
| `read-of-many-extents-ends` | `EIO` after 20 s | [Its extents do not fit in one reply.](../reads/bug-a-fragmented-read-starved-beside-writers.md) |

Two renames of one file did not both succeed in 3,600 races on a mount in its own PID namespace, while its processes kept opening the new name.

**Fix.** None was tried with these cases. The linked files say what was done before.

**Test.** Those cases, which are listed as expected to fail.

**Cost.** None.
