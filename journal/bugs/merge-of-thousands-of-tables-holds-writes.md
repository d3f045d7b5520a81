# A merge of thousands of tables holds writes (open)

Found by the project's own records, which had reasoned that 8,000 tables would pass 300 ms.

## How it showed

One shard of three replicas, both clusters on 8 cores, and 300 updates a second of another table. A branch added a generated column to each of 3,000 tables of two rows.
The merge held a write for 258 ms, and its revert for **320 ms**. The script, whose branch creates 3,000 tables with an index each, saw 692 ms on busy cores.

## Cause

Beginning a switch and swapping it are each one log entry, and the shard's loop applies it in one task. In a profile of the leader, two thirds of that task went to working out and writing
the records of each tree, and the rest to the switch's own records. The code has hardly run before, so little of it is compiled. Once the swap is decided it cannot be aborted, so no deadline can cut it short.

## What was done

- The begin no longer works out the change's footprint unless another switch is under way, which was a sixth of it.
- The first version of [turns](small-merges-hold-writes-with-many-shards.md) made this worse, at 676 ms: it found repeated requests by hashing their whole plans on the loop. It now uses the switch's id.

- The leader now works out the next shape off the loop, with its records encoded, when it prepares the begin and when it arms (`ReshapeDraft`). The step checks that the shape and the next slot
  are the same and that the tables found empty still are. Otherwise it does the work itself, as before.
- What a revert keeps was worked out in quadratic time, 1.5 s for 3,000 altered tables, and on a follower's loop. The names that a swap frees and takes were each sought among 1,024 former ones. Both are linear now, and the leader does them ahead.
- Asking whether a tree is complete no longer searches for its record.

The slowest write in ms, on one shard of three replicas and 8 cores that nothing else used:

| The branch | `b66318f8`: merge | revert | Now: merge | revert |
| --- | --- | --- | --- | --- |
| Creates 3,000 tables; three alternating runs, without the last item | 208, 210, 166 | 87, 87, 63 | 172, 259, 90 | 55, 52, 43 |
| The same with it, three more runs | | | 184, 147, 134 | 47, 42, 35 |
| Alters 3,000 tables; one run each, under a profiler, without the last item | **472** | **388** | 137 | 129 |
| Creates 6,000; one run | [could not be merged](merge-request-of-thousands-of-tables-stalls-the-catalog.md) | | 236 | 57 |
| Creates 12,000; one run | | | **562** | 104 |

With 3,000 new tables, the wait at the begin fell from 170 to 210 ms to 50 to 110. The wait at their swap did not fall, and is now the longer one.

The rest of the wait at the swap was on the gateway, which [decoded the schema once for each statement under way](small-merge-among-many-tables-holds-writes.md).
With 32 clients, one replica and 12,000 new tables, alternating runs gave **1,618, 1,747 and 1,462 ms** at `3419548c`, and **327, 335 and 407** with that fixed.

A later profile of 12,000 tables showed one more wait, of 145 to 214 ms just before the begin: the node's network thread decoded the plan, and so held all its shards. The plan now travels as bytes, and is decoded on another thread.
The other two waits remain: one run on four full cores then saw 198 ms and 444.

## What is left

The loop still hands the records to RocksDB, copies the plan into the switch's record, and walks all the trees for each report to the catalog. With 6,000 tables, that holds writes for about 105 ms at the begin. At the swap they wait about 60 ms for the shard, and then about 100 for the gateway's one decoding.
Splitting the shard's steps into several entries was not tried.
Followers prepare nothing, so one that is handed the lead just then holds writes for longer.

An attempt is [aborted if its vote is slow](slow-swap-is-not-aborted.md), but the vote does little of this work. Once the swap is decided it cannot be. Refusing to vote while the draft is stale was considered, but any other build on the shard makes it stale, and could starve the merge.

## Test

`ExpectedReshapeTest` checks that the step does not read the forest, and fails without the draft. It also covers drafts that have gone stale, and `StoreModelTest` drafts about half of its reshapes.
The script of this name stays open: it shows on busy cores.
