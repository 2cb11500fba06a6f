# Room before bytes

## The problem

`write` only copied bytes into the mount, and a full disk showed at `close`. The shell and Blender ignore what `close` returns.
So `echo new >tmp && mv tmp current` replaced a good file with an empty one (`cases/store/full-disk-publish-keeps-the-old-version`).

## The options

| | Calls for a small file | Why not |
|---|---|---|
| Store every write before it returns | One round for each `write`: 20 block writes in place of 2, for a file written in ten calls | The main job pays for a state that it is never in. |
| Only a flag, "space is low" | No more | No promise. 800 mounts may each buffer 96 MiB, and the flag is a second old, so the margin would be over 75 GiB. |
| A ledger at the control leader | No more | It learns of writes only by probing, and forgets at each election. |
| **Credit at the block server** | No more | Chosen. The one who owns the room does the sums, and a fence already closes tenures there. |

Only the last was built. The first row's figure was seen by accident; see below.

The credit is cumulative, like a flow-control limit, so replies that pass one another do no harm. All credits together take an eighth of a server's free room at most.
A mount that gets too little is only slower, since it stores before it answers.

The flag is kept for two jobs that credit cannot do. Credit is in memory, and holds nothing against another program on the host, so a mount must learn when not to trust it.
And a mount that can get no arena must choose between blocking every `write` through an outage and buffering on trust. It buffers, unless it last heard that space was low.

A part that is refused has not entered the draft, so earlier writes and the descriptor survive, as on a local disk. If earlier parts of the same call have, the draft fails, because a call is whole or absent.

Quotas can use the same step: `draft.admit` is the one place where bytes are refused before they are accepted.

## Wrong guesses

- A filesystem whose block servers had not yet registered counted as low on space, and a new mount stored each write by itself for its first second. The test that counts a small file's calls caught it.
- The cure was to count a server that had never answered as having room. A new leader then told mounts that full disks had some. It now says that it does not know, and they keep what they last heard.

## What it does not do

- It does not serve `fallocate`, which has [reservations](reservations.md).
- Credit is not `fallocate`d on the host. That would cost a server up to 32 MiB of allocation for each tenure, against a neighbour that a dedicated disk does not have.
- Buffering on trust can still end in `ENOSPC` at `close` (`cases/store/full-disk-publish-through-an-outage`). Only blocking such a `write` through the outage would prevent that. The mount refuses to rename the file instead, which saves the version that it would replace. That does not cover a rename of its directory, or one on another node.
- Stores through a map have no call that could fail.
- It was not measured on 800 mounts. One test fills a disk beside 800 credits.

## Beside it

- `df` divided all free room by the copies. A domain holds one copy at most, so the largest domains are now set aside until the rest can match them.
- A blank disk cannot be required to end in zeros, since zeroing the first MiB is how a used one is emptied. So its end is searched for known signatures.
  A backup GPT or ZFS label does not count: those formats sign the start too, and somebody has zeroed that.
