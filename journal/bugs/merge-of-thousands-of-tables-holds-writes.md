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

The cause stands. The next shape depends on tallies and slot numbers that each commit may change, so preparing it on another thread needs a store that can check such a draft. We did not get to that.

## Test

The script of this name, which is expected to fail.
