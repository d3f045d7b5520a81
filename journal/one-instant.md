# Reading several shards at one instant

## The problem

A query took its snapshot on each shard when it got there. On three shards, beside two clients that moved money, 314 of 643
`SELECT sum(balance)` were wrong. Now none of 302 is. The fix could not hold up a write, trust a clock, or add a round trip to a statement on one shard.

## Options

Only the last was built. The others were rejected on paper.

| option | why not |
| --- | --- |
| A timestamp in every stored key | Changes the released format, the builder and seeds, and every read pays for it. |
| A cut for each query, as for a paused branch | A cut holds up decisions. |
| Before images in the leader's memory, undone by the reader | A large commit's do not fit, they die with the leader, and a branch's rows also change by the feed. |
| A stamp that rises with each commit | The reader's stamp is not known in advance, so it takes a snapshot for every commit. |
| Fences in memory, under a ceiling in the log | Saves a log entry, but swaps, drains and the feed would each need a stamp of their own. |
| **A stamp that only reads raise, by an entry in the log** | Chosen. |

A commit has the stamp of its place in the log, so a commit's entry did not change, and a load with no such reads logs and keeps nothing.
The entry that raises the stamp is also the fence, and binds later leaders. On applying it every replica takes a RocksDB snapshot.
Everything after it has a higher stamp, except transactions that were prepared already. A reader waits for those that it may meet, and lays
them over the snapshot if their stamp is low enough. A decider takes the highest stamp of its participants and its gateway.

The shards are asked for their stamps only after overlapping prepared transactions have ended. That keeps the older promise that what anyone has
seen stays seen. It also leaves room for commits in one round: their stamp would be the highest at which a part prepared, and a reader already
settles earlier prepares.

## What it costs

Three shards of three replicas on one shared 32-core machine, `pgbench -M prepared`, mean latency in ms, the median of five runs.
The builds ran at the same time, the released 9659cb2 beside bd59ee9.

| statement | before | after |
| --- | --- | --- |
| read of one row, 2 clients | 1.57 | 1.66; 1.61 with only the stamps (e47be97) |
| update of one row, 2 clients | 2.81 | 2.98; 2.89 with only the stamps |
| two reads on one shard, no writers | 3.78 | 3.29 |
| the same beside writers | 3.86 | 4.26 |
| sum over three shards, no writers | 3.27 | 4.37 |
| the same beside writers | 3.65 | 7.31 |
| the writers beside that sum | 3.44 | 3.61 |

With only the stamps, the five pairs of single-row runs differed by -2.5% to +3.4%. Two reads on one shard trade the second confirmation of the leader for a
synced entry. A snapshot outside the log would save that sync, and would be lost at a handover.
Our first runs took turns, and showed updates 35% slower. Running the builds together showed that this was the machine.

## Rows whose key changes

A statement found a row under one key, and later took its absence for a delete.

| option | verdict |
| --- | --- |
| Scan again | Also picks up newer rows, so the result is not PostgreSQL's. |
| Put the moves in the log | Needless, since a statement can always be run again at READ COMMITTED. |
| **The leader remembers recent moves, and knows what it has forgotten** | Chosen. Past its bounds, the gateway runs the statement again. |

At first a write on several shards took each as it found it, and checked only for rows that had gone to a shard behind it. A `DELETE` could then remove half of one
transaction's inserts. It now finds its rows at one instant. Choosing that instant takes two Raft rounds, which is longer than a busy client needs to
move the row again, so the first way remains as a fallback. It first applied to any third retry, and the simulation showed half a transaction to a
`FOR UPDATE`. Then only a row that really left, or an instant that expired, led to it, which made the wrong answer rare but left it possible.
Now the fallback only locks. The statement then runs at an instant like any other, and its rows can no longer move. An instant that keeps expiring is an error.

## A swap has no stamp of its own

Each shard swaps at whatever stamp it has then, so one instant can hold the old schema on one shard and the new on another. A query that meets that is planned again.
We overlooked that a `UNION` may send rows before it reads its second part: 6 of 512 simulated seeds then failed a lone query with `40001`. Before its first
row leaves, a statement with several reads now fences the shards that it has yet to read, and checks their schemas. Sharing one stamp among a swap's shards would
not have been enough, since the gateway's cached schema can be stale with no swap under way.
