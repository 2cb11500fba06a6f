# Copies in few sets of servers

## The problem

Each arena went to the least busy servers, with a little chance. With 37,000 arenas on each of 300 disks, every pair in different failure domains shared some, so any two that failed together lost data.
And `status` could say only that nothing should be stopped while any server was catching up.

## What was built

The first copy still goes wherever is best. The second goes to the best of that server's eight partners, and each further one to the better of two. Partners are the servers whose names hash lowest beside the set's.
Rebuilds, drains and a new server's share choose in the same way.

A third index has a row for each arena under the set of servers whose copies are whole. One seek for each set gives `status` an exact margin, and shows the healer the arenas that have too few copies.

## Options

| | |
|---|---|
| Cut a few permutations of the servers into groups | It gives the fewest sets, but one new server shifts every group after it, and the old sets stay in use. |
| Store the sets | They would need their own repair, salvage and rebalancing. |
| Find the margin from the records on servers that are down | That is 37,000 reads for each, at every `status`. |
| A counter for each set | It cannot be rebuilt a few arenas at a time, and does not lead to the arenas. |
| Queue every arena when the number of copies rises | Each pass would read millions of records, and a rebuild would wait behind them. |

None of those was built.

## What it costs

- **A rebuild is slower.** A lost server is copied from about ten partners and not from all: by arithmetic, 20 TB takes five and a half hours at the default rate, and not eleven minutes.
  Failures that come one by one lose data about as often as before, since fewer disks matter for longer, and more is lost when they do. The gain is against failures that come together.
- An arena has one more row, which moves when the state of a copy changes.
- Each pass of the healer makes one seek for each set.
- Arenas that an earlier release placed stay where they are until they are deleted, compacted or moved.
