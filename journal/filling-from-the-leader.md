# Production lends each table once

## The problem

A leader that had [mixed a table from two lenders](two-lenders.md) lacked the first checkpoint's whole table, and that is all that a follower could use. So one follower of each shard copied it from production again.
In [the rehearsal](full-size-after-the-first-changes.md#the-rehearsal) that was 1.86 GB a shard. It fell into the alter and the merge, and on a replica that was building. The followers were whole after 54 to 218 s, each with a join of 3 to 8 s, and the cycle was settled after 259 s.

## Options

Only the last was built.

| Option | For and against |
| --- | --- |
| The leader finishes the first checkpoint behind | Production still sends half of the table twice |
| Followers copy the files of the mix, and both checkpoints' records | They could pass them on, and each checks the tally itself. But the leader must keep and serve unfinished folders, and say which files make each table, across crashes. Each follower merges the seam and joins again. And one that stands at a swap before the later checkpoint cannot use that at all |
| **Followers take a Raft snapshot of the leader** | No new message or format, no seam and no join, and it brings what the leader has built meanwhile. It was the last resort already. But the leader sends both copies, each is read once more to check its blocks, and a change of leader begins it again |

The leader's join was checked against the log's tally, and a snapshot carries that result, as any snapshot does. A replica counts towards *secured* only once it has installed it.

Files still come first where a peer has them all, since they cost the leader one copy, and outlast a change of leader. A leader that lacks a piece deletes the checkpoint's head, and so answers that it has only rows, also after a restart. Release 0.5.0 knows that answer.

## What had to follow

- Followers take turns, and the feed waits at the log's limit, only while a copy is seen to move. A snapshot's bytes now count as such.
- Only a leader lends a snapshot, and the replica with the rows may be unable to lead. So production's checkpoint is still used when no snapshot is offered for 30 s, and at once if the peer's files arrived damaged.
- A later seed is copied before its adoption, when no snapshot holds it. Its order of sources is unchanged.

## What the simulations found

- After a snapshot a replica still counted as stalled until its next command. The new wait for every replica in `TwoLendersSimulationTest` never ended.
- The new timing let `branch verify` meet a lost first copy, and it failed at once, where statements wait. It now waits too.
- Two of five replays of one seed differed. RocksDB numbers the files of a flush of several families at random, a snapshot came in the order of its names, and the budget times each file by its size. The largest now comes first, and eight replays of eight agreed.

## Measured

One run of `scripts/first-copy --links 5 5 --warm-up 5 --then alter settle verify`, on a very busy machine: one shard of 16 million rows (943 MB), and 312 writes/s. The old code was not timed beside it.

- Production sent 602 and 610 MB to the leader, and nothing to a follower.
- The first follower took a snapshot of 963 MB in 12.7 s, beside the leader's alter, and then built for itself. The second took 1,071 MB in 7.0 s, with the built index in it.
- Both were whole 20 s after the leader. Everything was settled 39 s after it, and `branch verify` found every row equal.

What this gains at full size, with three shards on a machine of two cores, is not known. The leader now sends two copies there, behind its builds.

## Beside 0.5.0

Three runs mixed real nodes of both releases, on data that 0.5.0 had loaded: one shard of 3 million rows, under writes and over TLS. The first lender was killed in the middle of the table.

| Production | The branch leader | Its followers |
| --- | --- | --- |
| 0.5.0 | new | one of each |
| two new, one 0.5.0 | 0.5.0 | new |
| new | 0.5.0 | 0.5.0 |

Each time both followers took the leader's snapshot. `branch verify` found every row equal, also once a follower led. Nothing failed. No test repeats this.
