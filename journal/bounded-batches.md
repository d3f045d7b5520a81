# Any batch in bounded memory

## The problem

A store's batch was held whole on the heap, with every index entry, shadow row and branch copy of its rows. Small commits do not bound that: a mirror may have any
number of branches, a `USING` may grow a row without limit, and logs of the released version hold entries of up to 256 MB. A branch node with 25 branches died at every restart.

Such an entry cannot be split into several positions of the change log, since a replica that replays it must agree with one that applied it under the old code.

## Options

| option | verdict |
| --- | --- |
| Write early, mark the store as torn, and make the replay idempotent by reading each row's present value | Not built. Every caller's writes would have to be the same at a replay over a half-written store, and a branch's own writes read the store. |
| **Write early beside undo records, and take them back if the batch never ends** | Chosen. No caller knows of it, and a restart, a snapshot and a failed batch all find the state before the batch. |

It costs a second write for each entry past the first 16 MB, which only such batches pay. Replaying a 220 MB commit also held five copies of its change log entry; it now holds one.

A folder that the released version left crashing on an `UPDATE` of 250,000 rows with 12 indexes opened in 68 s on the same 2 GB nodes, with every row updated.

## On a mirror

A large commit reaches the mirror as slices between two marks. Every branch is held in one shared freeze from the first mark to the second, by the mechanism that a pause uses,
so P moves only over whole commits. A commit that is small in production but costly under many branches is applied in parts behind the same hold.

## Work that grew with the shard

- Each step of each build copied and compared the store's whole shape, and progress scanned every build, so a merge of 2,000 tables stalled the loop. Shapes now share persistent maps, and small builds queue.
- Fixing N duplicates searched for the lowest row of their value N times, each time over the tombstones of the earlier ones: 379 ms for 1,000 rows and 2.8 to 6.8 s for 3,000. The search now starts where the last one ended.
