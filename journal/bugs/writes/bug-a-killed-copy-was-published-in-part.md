# A killed copy was published in part

**Found by** a tester's record of calls. The tester is a model.

**How it showed.** A task was killed in one `sendfile` or `copy_file_range`, and other nodes saw its first steps, in 12 calls of 12. The file then replaced a good one.

**Cause.** The kernel leaves a copy between two steps, and interrupts no request. The call seems to have returned.

**What was tried, and undone.** The mount worked out a copy's length from its count and its source's size, and dropped one that ended short of that as its program died. A tester showed that this was worse:

- A copy that had returned was dropped, with no error, if its source grew and its thread then ended. Cases: `copy-of-a-growing-file-outlasts-an-exit` and `finished-copy-of-a-growing-file-outlasts-a-kill`.
- The drop failed the file's other writers. A `timeout cat big` ended a job's log, and a process with a map of the file got `SIGBUS`. Case: `killed-copy-fails-no-bystander`.

The length that the kernel announces for a `copy_file_range` would not be enough. A copy also returns a short count after a handled signal or a change of its source, and its target cannot tell that from a kill.

**Fix.** We had missed that the dying thread can tell. It closes its files before it ends, and `/proc` then still shows the last call that it made, and a count of its writes. It died in the copy exactly if that call is the copy, and the count has moved by one.
A thread that had returned shows another call, or none if it was computing (`mount/write_copies_killed.go`).

- That close marks the file incomplete, where the copy had yet to write. So does the close by another thread of a dying process, for which nothing shows whether the copy had returned.
- The copy is dropped if `/proc` shows no living process that has the file open for writing. The close waits for the calls before it to be published.
- A copy is watched only while it has more to come: by the length that the kernel announces, or for `sendfile` by the source's size while a step is in hand. So a source that grows no longer matters.

**A first form lost finished writes.** It let the kernel's release say that no other process shared the open file. That comes only after the close, so it gave the close up at once, which pinned the whole draft to the file's version.
A tester, a model, showed that another node's tile then cost the task its header, and failed a living parent, 12 times of 12 each (`killed-copy-keeps-the-calls-before-it`).

**What is left.** With another writer, or without the copying thread's own close, the copy is published as far as it went. To drop it and fail nobody would leave a hole of zeros before the next line of a shared log, since the kernel has moved the offset.
`killed-copy-is-whole-beside-another-writer` shows that, and fails. A task that is killed between two calls leaves a complete file, as one that uses `write` does.

**Cost.** A close looks in one more table, and that of a killed copy searches every process's descriptors. A `sendfile` reads its source's size at its first and last steps.

**Test.** `killed-copy-leaves-its-file-incomplete`, in which 6 of 6 files had replaced a good one. `killed-copy-is-whole`, `killed-copy-replaces-nothing-from-another-node` and the three cases above hold.
