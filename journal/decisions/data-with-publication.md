# Sending a small file's data with its publication

**This is designed and modelled, and not built.** A close writes the piece to two block servers, waits for their syncs, and only then publishes it. Doing both at once would save one round trip and one sync of a file's five or six.

## The options

| Option | Outcome |
|---|---|
| Put the bytes in the publication, and move them to an arena later | Rejected. At the target that is hundreds of MB a second through every voter's log and note. |
| The block servers tell the leader, which then commits | Rejected. It saves one way of one trip, and the two syncs stay in series. |
| Stage the publication beside the writes | The design below. |

## The design

1. The mount sends the writes and the publication together. The leader logs that as *staged*, with its receipt.
2. The close returns once the leader and both block servers have answered. The file is then published, though no one record says so. The mount's next call to that partition marks it so.
3. Whoever meets a staged publication waits, and the leader *settles* it by asking the block servers.
   - If any has the piece, with its checksum, it is published. The other copy is marked as having missed it.
   - One that lacks the piece first bars it for good. Its word drops the publication only if it has not restarted during the tenure, since it may be on an old disk.
   - The verdict is a transaction that compares that the record is still staged.
4. A fence is recorded only once the epoch has nothing staged. Otherwise a write that reached an unreachable block server later could still publish a file.

`model/check ../journal/decisions/data-with-publication.pml` checks every order of these steps, with two leaders, lost replies, a fence and one old disk. It fails without each of the six safeguards. It leaves out sizes, overwrites and the cache.

## Why it was not built

- On one machine a block write is 1.4 ms of a file's wait of over 100, so the main job would not show it.
- Step 4 makes a fence wait for a block server, which it never does now. With both of an arena's servers down, the node's locks would not be released.
- Every rule that reads an inode, and every mount's cache, must know a staged one. The mark in step 2 is one more write for each file.

Build it only if a farm's block writes prove to be a large share of the slowest 1%.
