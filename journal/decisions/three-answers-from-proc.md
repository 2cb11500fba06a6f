# A look in `/proc` has three answers

## The problem

Testers found five bugs with one cause: a look that had failed was taken for "no". A thread that has ended shows no descriptors and no maps, a zombie shows no stack, and a reading of locked memory was given up and returned nothing.
Each function returned a bool or a list, so no caller could tell.

## The rule

A question about a process returns `Yes`, `No` or `Unknown`, or a value and an error. `Unknown` waits, fails, or takes the way that is safe for both.
One function, `askLiving`, chooses the thread.

| Option | Outcome |
|---|---|
| Take an empty list for no answer, and ask the next thread | Not built. A thread that ends in mid-look gives part of a list, and a process may truly have no descriptors. |
| Choose a living thread first, and then look | Not built. It may end in between, which is the very race of `whole-read-beside-threads-that-end`. |
| **Look, and then check that the thread still has its memory** | An exiting thread gives that up before its descriptors and namespaces. It costs one reading of `statm` for each "no". |

A process has ended only if its count of threads is no more than those seen dead, since a listing can skip threads. After 20 rounds the answer is `Unknown`.

## Stacks

A leased name is taken back only from a caller whose stack shows a step along a path, and an input only from one whose stack shows a read of pages. A kernel that inlines or renames those functions would have served old names and bytes.
To wait at every stack that is not known to be harmless would make callers wait that hold the directory's lock, and the list of harmless ones can be inlined away too.
So a new mount steps through a directory and reads a page itself, and lends names and inputs only if it recognises its own stacks.

## What stays

A process that a security module hides is `Unknown` for good. To bar every process with a hidden ancestor, or to fail every sync of a map on a machine that has one hidden process, would end such machines' use.
So a search of all processes still passes over those, and asks `IsHidden` to tell them from the rest. Their own reads and writes are refused, and a hidden taker or opener of a lock is barred.
