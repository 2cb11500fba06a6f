# Fewer calls to metadata servers

## The problem

A render file made 14 calls to metadata servers, of which 3.5 were its own commits. The kernel looks a name up before it changes it, asks for a new file's attributes at once,
and checks its directory's permissions several times. Since [only a release ends an intent](write-intent.md), each file also made one more commit.

The counts below are the servers' own, on three mounts and four partitions of a busy machine, as an ordinary user in a tree of mode 2770.
The render load ran at 80 to 120 files a second, so its 900 directories were still cold, and about two calls a file are for that.

## What was built

| Step | What it removes | Its gain by itself |
|---|---|---|
| The removal of an intent waits 10 ms for another change in its partition to take it along | A commit for each file | `SetIntent` for each render file: 1.00 to 0.41. For an untar: 969 to 0. Ten appends in a row store and remove one intent, not ten. |
| A new directory is granted whole to its maker, as a *holding* | Every look-up and `GetAttr` in it | An untar of 969 files: 9,377 calls to 5,448, of which 5,180 are its commits. `rsync -a`: 27,193 to 12,084. A small tree: 98 to 77. Render gains little, since four tasks in five share a directory. |
| In a shared directory, three look-ups are left to the change that follows, and a create's reply answers the `GETATTR` that ends it | 2.5 look-ups and one `GetAttr` | A create, rename and unlink: 4 look-ups to 1. Render: 13.9 calls to 8.1, with a longer warm-up. |
| A directory that this mount has removed or renamed no longer makes its parent's checks ask | `GetAttr` of a busy directory | `rm -r` of 442 names: 729 to 164. |
| A directory that lies still comes with its times | Three `GetAttr` and a fetch for each directory | A cold start of 60 files in 120 directories: 473 calls to 207. |
| A user's groups are sent for 2 s after a server has asked for them | A second try of every call, where a supplementary group lets the user in | Ten creates: 20 calls to 11. The loads above do not show it, since their user's own group lets it in. |
| Quiet polls to one server share a call | A poll a second for each partition | 12 partitions on three servers: 12 calls a second to 3. |
| A file that is open and lies still is granted | A `GetAttr` a second for each | 300 open files, in 5 s: to 0. |

On 32 cores with 32 mounts, `ea3fc305` and `fa9d88c4` ran the main job in turn for 8 s each: 1,429, 1,408 and 1,747 files a second before, and 1,471, 1,827 and 1,879 after.
The host stole 13 to 62 s of processor time in each run. The two quietest runs differ by 8%, so that is the gain to believe. No step was timed by itself, and the last two commits not at all.

## Holdings

The holder's own changes must not recall its keys, or each would wait for a round trip and empty the cache.

| Option | Result |
|---|---|
| The mount runs the rule on its own cache | Not built. It lacks the server's time, the new inode's number, and the keys of quotas and the trash. |
| The mount patches attributes from each reply | Not built. Each kind of change would need code of its own, and a forgotten one would be a stale answer. |
| **The change names what the mount has stopped answering from. The gate lets just those keys pass, and the reply has their new values.** | Chosen. A change that names nothing recalls the holding, as anybody's does, so an omission costs only time. |

A holding is one mark in the store. The first version let a new leader treat that as it does other marks, which recalls it from every mount.
One dead mount would then have stalled every writer after an election. So the mark names its watch.

A fence changes the records of the files that its mount was writing, and so at first waited 4 s for that mount's holdings. A test of the simulation showed it. That change is invisible to `stat`, and now recalls none.

Two bugs showed only as missing gains. A mkdir is answered before its second partition has left the gate, so the request now waits for that. And an empty reply swallowed the news that followed it.

**Not built: holding a mount's own files in a shared directory.** It would remove the look-up of a rename's source, exactly. But each file would need a mark, or an election would stall on a dead mount,
and a dead node's latest output could not be replaced for 4 s. **Nor is a directory held that its writer did not make.**

## Look-ups that are left to the change

The trial's `guess` answered from what the mount had last seen, and gave wrong answers. `mount/name_deferred.go` remembers nothing. It gives an answer that can only lead the kernel to ask for the change.

- An `O_CREAT` without `O_EXCL` still asks. If a sandbox forbade the create, the open of an existing file would fail, and a file that exists would spend the kernel's one retry.
- A rename's source still asks. Its node moves to the target, so it must be the true one.
- A process's first create, and first unlink, in a directory still ask. At first they did not, and an independent test found that Landlock then failed `rm -f` of a missing name.
- A name that the kernel has already still asks, since another answer would detach what is mounted on it.

## What it costs

- Another mount's first change in a directory within 10 s of its maker's last costs a recall, or up to 4 s if the maker has died. Readers never wait.
- A holding costs one commit, and each change in it one more read at the server.
- A look-up that is left to its change reads the caller's call and its stack. A process that enters a sandbox after its first change, or then comes through a read-only bind mount, can get that refusal in place of `EEXIST` or `ENOENT`.
- A mount that dies within 10 ms and a commit of a last close leaves that file refused.
- A file that is open on a dead node, and has lain still for 2 s, holds up its next writer for 4 s at most.

## What is left

[A later change](only-commits.md) removed several of these, and the two look-ups above that still asked.

In a shared directory a render file still makes 3.5 commits, 0.4 removals of an intent, 0.5 look-ups of a rename's source, and the task's own `stat` of its directory: 5.4.
A cold path costs one trip for each directory, since each lies in another partition. Inputs that were published within 10 s still cost a look-up, a `GetAttr` and an open each.
A holding that has lain idle for 10 s is not asked for again. `rsync` meets that on a slow machine, since it makes its directories first.
