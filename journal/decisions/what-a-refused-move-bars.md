# What a refused move bars, and other false errors of write intents

## The problem

[Write intents](write-intent.md) refuse more than `0d7faa3` did. The same ordinary programs were run against both, after a kill or a fence of a writer's mount. Four that had worked now got `EIO`.

| Program | Cause | Case |
|---|---|---|
| A rerun that truncates its output before the dead node's fence, and writes it afterwards | The fence gave the intent the truncation's version, and left it lasting. | `rerun-that-begins-before-the-fence-is-moved` |
| Python that is refused a move, writes the file again, and reads it back | The thread's next open was refused, whatever had happened to the file. | `refused-mover-can-rewrite-or-clean-up` |
| Python that is refused a directory's move, and calls `shutil.rmtree` | The thread's next `opendir` was refused. | The same |
| A task that appends to a log, while another is killed during a stall of the metadata servers | The killed task's first write was waiting for its intent, and that failed all the file's writers. | `killed-task-spares-a-shared-log` |

## The decisions

**An intent from before a truncation counts only while the file stays empty, whenever the fence comes.**

**A refused move bars only the first step of a copy in its place:** a read-only open of the file, or a `mkdir` of the new name. It bars nothing once the source has been emptied or removed.

| For a directory | Result |
|---|---|
| Refuse its `opendir` | It stops `shutil.move`, and every clean-up too. |
| Tell the two apart by the flags of that open | Not built. They differ in today's Python, by accident. |
| Refuse the opens of the incomplete files in it | Not built. The copy would make the final name, with files missing. |
| **Refuse the `mkdir` of the new name** | Chosen. Every copy needs it, and no clean-up does. |

**A write that is interrupted while it waits for its intent fails the other writers only if the file has unpublished bytes.**
The first try never failed them. `TestAChangeThatWasGivenUpOnAStalledLinkSparesARerunElsewhere` then showed a killed process's earlier bytes landing on a rerun's.

## What it costs

A refused move reads the source's attributes once, for at most a second, and so does the call that it may bar. A `mkdir` looks in one table. A plain create, write and close pay nothing.

## What is left

A rerun whose output is empty, and which truncated it before the fence, is refused its replacement (`empty-rerun-that-begins-before-the-fence-is-moved`).
The dead mount may have accepted writes after that truncation, and the servers cannot know. A rerun after the fence succeeds.
A second reader, a model, agrees. The servers see the same if the other node's truncation came first and was idle, and the dead task then wrote the real output: an empty file would replace a good one. To tell them apart, each truncation would have to wait for every other writer's answer or fence.
