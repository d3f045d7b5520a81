# A merge of 2,000 tables

## The problem

A merge of 2,000 tables of 20 rows held an unrelated write for 332 to 434 ms. One client updated another table 300 times a second, on one shard with three
replicas, all on 8 cores of a shared machine. Samples of the leader's loop, one a millisecond, showed two long tasks.

| Task | Length | Of it |
| --- | --- | --- |
| Begin | 393 ms | 59% encoding. The same tables were encoded for the Raft entry, the change log, the switch's record, the role's state and the trees' records |
| Arm, decide and swap | 222 ms | 66% encoding, since each of them stored the switch's record with its whole plan |

We had suspected the looks at the builds, which listed all trees anew each time. They kept the loop busy, but each took only about 10 ms.

## What each change gained

| Change | Longest write at the begin | At the swap |
| --- | --- | --- |
| Before, with the profiler on | 518 | 122 |
| Schemas, changes and mappings keep their encoded bytes. The leader encodes the plan and works out the next state on another thread. The list of shadows is kept, and looks are spaced by their cost | 174 | 125 |
| A step starts at most 64 builds. The swap is prepared on another thread too | 98 | 85 |
| The same without the profiler, three merges | 106, 51, 83 | 82, 75, 95 |

Times are in ms. Outside the merges, writes took up to 51 ms on that machine, and up to 72 with the profiler.

A follower still does all of the work on its loop, which holds up no write. Splitting Begin into several entries was not built: each would store the role's state
again, and mirrors would need a new event.

## On the branch

Once branches built their tables in the background, one entry replaced each interim table, and each entry reshaped the whole forest. The branch's leader was busy for
over two minutes, and `merge apply` took 128 s. Tables that are built within a second of each other now share an entry, and the leader built all of them in about 20 s on a
busier machine.

## What is left

The store's reshape still visits every tree: about 50 ms at the begin and 60 at the swap, in code that has hardly run before. That grows with the tables, so
at some 8,000 in one merge it would pass 300 ms. Mending it takes a reshape that is given only the difference, and a role's state that is stored by table.
