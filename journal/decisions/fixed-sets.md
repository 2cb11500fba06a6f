# Five voters, and fixed sets for small machines

**Choice:** a farm has five metadata servers that each hold everything. Machines that are too small for that are put in fixed sets of five, by `init --sets`.

**The problem.** The state of 300 million files is about 22 GB. `--replicas 5` on 30 servers spread each partition over another five, so that almost any three losses stopped some partition,
each server exchanged Raft messages with most others, and the founding roster knew no failure domains: replicas were moved apart only after the start.

| Option | Outcome |
|---|---|
| Spread replicas freely | Kept for `--replicas` alone, where added servers should take a share. In an earlier trial on ten servers a file took 37 Raft messages so, and 29 on fixed sets. |
| Work the sets out at each start, from the domains | Rejected. Domains may be edited, and servers that disagreed about the founding voters would form different groups. |
| Store the sets in `cluster.json`, and in each disk's stamp | Chosen. A server with other sets is refused, like one with other founders. |

**A wrong guess.** We took placement to be all of it. The first simulation cut the power of two servers in each of two sets, and every change waited: the witnesses of all servers were the first six of the roster, and four of those were down.
So `status` would have promised more than held. A server's witnesses are now the rest of its set, which also spares the first six the marks of all thirty.

**What it costs.** Two losses are outlasted for certain, and not any minority. The number of sets is fixed. A lost server's set is rebuilt only on a server that has room for it, so without a spare it may stay one short.

## A set that goes back whole

That cure left a set with no witness among the other sets. `rolled-back-set-loses-nothing` put back the machines of one set of three while the block servers were down, and the set served its old state beside six servers that had never stopped.

| Option | Outcome |
|---|---|
| Give servers of other sets seats again | Rejected. It is the wrong guess above. |
| Call all other servers with each mark, without counting them | Not built. With 30 servers each ledger would get 29 calls a second, and attestations would wait behind their syncs. |
| Let them keep lineages too, as witnesses do | Not built. A set that slipped through would make every other set give up its history, which is the right one. |
| Put the mark in the report that each server already sends to all, save those once a second, and ask at a start | Chosen. It costs one sync a second, and no message but the question. |
| Only ask, and listen for the usual 300 ms | Not enough. A set that starts first would serve. So a start waits for one server outside its set, or for a witness that has run on. |

A start waits for them only if some partition has no majority without them, so it outlasts what `status` says. Servers without sets report no mark and ask nobody else.

**What we had missed.** `paddock restore` compared only the marks that witnesses have first hand, so it took sets of different moments for even, and asked for no repair. It now also goes by the marks that were overheard.

**What is left.** One answer is enough. If that comes from a server which went back too, or has an empty disk, and all that know better are down or 300 ms later, the set serves, and only a block server or a mount reports it afterwards.
Waiting for more would keep a set from starting after losses that it must outlast, or would need a majority of every other set, which we did not try.
An overheard mark names no boot. So a server that returns from an abandoned history, just as another set starts, may make that set stand by.
Without sets, a metadata server that has no seat is still not asked. That takes more than seven servers, and fewer replicas than servers.

## Pacing the comparison

Ten seconds into each term, every replica hashed its partition flat out, at about 0.8 s for a million files, and all of a server's partitions did so at once. That is as many busy processors as it has partitions.
A server now hashes 4,096 rows at a time, one slice after another, with rests that keep it to an eighth of a processor, or half if a sweep or a check waits. It begins one routine comparison at a time, since a slow hashing keeps old tables on the disk.
Replicas wait for each other for as long as the hashing makes progress. The cost is that the first sweep after an election waits for longer: by arithmetic, 96 s for a fifth of 300 million files. The gain in waits was not measured.
