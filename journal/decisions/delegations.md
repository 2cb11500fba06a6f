# File delegations: the protocol

## The problem

Several kernels held one file's pages and size at once, with nothing between them. The mount made up for that afterwards:
it kept sums of pages, merged write-backs byte by byte, and guessed which truncations were the kernel's own. Each patch opened
new cases. The open ones went from 45 to 63 to 69, about half with this cause, and SQLite in WAL mode lost half of its commits on two nodes.

A prototype with one server in memory showed that delegations cure 27 of 33 such cases. It had no Raft, elections or fences by epoch.

## Where holders are kept

| Option | For | Against |
|---|---|---|
| In the leader's memory, reclaimed after an election, as in NFSv4 | An acquire is a round trip | A grace period stalls every writer after each election, and its length is a clock that writes would rest on |
| As grants of the cache, with marks in the store | It exists | A grant ends with its 4 s window. An exclusive holder has bytes, and must outlast any window |
| **In the store, like locks** | Elections, lost replies and fences are solved already: by the log, receipts and standings | An acquire is a commit |

Only the last was built; the others were rejected by argument, and have no numbers.
The exclusive holder is a field of the inode, which a create and a publication write anyway. Shared holders are a row each,
so that 800 mounts which start one program conflict with nobody, and recall no cached inode.

We expected to need a generation number in each publication. We do not: an exclusive delegation ends only by its holder's own call, which
takes effect once, or by a fence, which refuses the publication already.

## Who must hold one

The prototype made every write wait for the exclusive delegation. The rule here is weaker and as safe: a change of bytes is refused while
*another* epoch holds anything. A writer with no pages then needs nothing, and acquires only if it is refused.

At first every create brought its delegation along. That cost no call, but a dead mount held up each file that it had open, an empty file
needed a second commit for its release, and every busy mount polled every partition. Now only `O_RDWR` does.
In return a publication must look for shared holders. One extra row says whether there are any, so that is a point read and not a scan.

## Holders that do not answer

A shared delegation guards no bytes, so it is revoked a lease after its recall. Without that a read-only credential could stop any writer for good.
The holder gives it up by its own clock a quarter of a lease sooner. If the clocks are wrong it shows stale pages, but cannot write them:
an upgrade names the shared delegation, and is refused if that is gone.

An exclusive one is never taken from a live epoch. The prototype dropped the bytes of a holder that could not reach its block servers.
Keeping them makes the others wait, so such a holder now sends them through a metadata server.
A recall or a lapse also turns dirty pages, which could wait for ever, into a publication, which gave up after the patience. So that one goes on until a program waits for it.

## What went wrong

- The first version never copied the holder into a reply's attributes, so a mount did not know that its truncation had brought a delegation.
  A hundred seeded schedules passed, because a mount releases whatever is recalled from it, known or not. A test with one idle holder showed it.
- The extra row was taken for a holder, and revoked a lease later. The schedules passed that too: they allow a wait of 15 s. The test of two upgrades caught it.

Both were delays that the repair paths hid. The named tests therefore bound waits in virtual time, and count calls.

## Left out

- Downgrading. A recalled holder drops all its pages, even for a reader.
- Ranges. Nodes that store to different parts of one file take turns at the whole.
- A bound on the rows of one credential. Locks have none either.
- `model/delegation.pml` checks safety only (910,894 states, and seven safeguards each needed). The order of the queue is tested in the simulation.
