# One record of the caller, and counting what a call costs

Thirty files of the mount asked `/proc` about a request's caller, each for itself, and three loops waited for that caller to fall asleep. No test could fake the answers, and nothing counted the looks.

## The record

`proc.Caller` reads the system call, the stack, the status and the user map when first asked, and keeps them until the request ends. They cannot change meanwhile. Signals can, so those stay on `proc.Thread`.
It reads through the interface `proc.Files`, which its tests fake. We did not measure what it saves by itself: it was made before the counter was.

We kept one record for each request, and not one for each thread. Groups and namespaces can change between two requests with no sign of it.

## The counts

`TestOrdinaryWorkCostsNoMoreThanItDid` works as a member of a group, in directories of mode 2770 that are six deep. These were its first ceilings:

| | Requests | Looks in `/proc` | Calls | Commits |
|---|---|---|---|---|
| A file that is created, written, closed and renamed | 57 | 37 | 11 | 4 |
| Five reads of inputs, and five look-ups of missing ones | 165 | 75 | 0 | 0 |

It repeats a batch of ten until one is within the ceilings, since load makes caches expire and so only raises the counts. A look that finds the caller still running is not counted, for the same reason.

## Slow calls

A wait is charged to a request through its context (`wait.Ledger`). A `prometheus.HistogramVec` would have hashed a label for each request, so the device keeps plain counters. We did not time either.

## What is next

No speed work was done here. By reading, these are the cheapest looks to remove:

- A `write` whose one part has all the bytes that its call names needs no count from `io`.
- A change reads `uid_map`, which matters only for a caller that has a capability. `capget` says that without `/proc`.
- A create and a rename in such a directory are each sent twice, since the first try lacks the groups.
- `op_attributes.go`, `page_kernel.go` and `proc/reads.go` still ask without the record. `proc/unrecorded.go` serves them.
- The tables of trails, retries, starts and long reads are still apart.
