# Every kind of fault lane, on 0.6.0

This release changed elections, the first copy, reads, the builder and what a branch stores. Only the lane `seeds` had run on it, so we ran each [kind of lane](../docs/guarantees.md#the-workload), with the rules on time switched on.

## Clean restarts

The goal is 100 ms. `peak` missed it in four restarts of five, with 11 writes of up to 157 ms among 155,000. `everyday` missed it in its one restart, with 2 writes of up to 123 ms.

- **The handover was not the cause.** Those that we looked at took 4 to 17 ms. The slow writes came from 0.3 to 13 s later, most while the restarted JVM was starting on the same cores, or a merge was building.
- **Each of the 13 wrote one of the five hottest accounts, behind another transaction.** That one wrote two or three accounts, took 68 to 162 ms over all its statements, and ended during the wait.
- The slowest write that touched none of the 50 hottest accounts took 88 ms.

The rule counts waits for row locks, on purpose, so it stays broken. With no fault in production the slowest writes of these lanes took 130 and 152 ms, so they cannot keep 100 ms even without a restart. We changed neither the rule nor the product.

## A first branch waits for a table that it never reads

On links of 200 Mbit/s, two first branches answered after 1.5 and 4.5 s, and three after 16, 17 and 50 s. Those three had seeds of 660 to 750 MB a shard, for a table of 330 MB. Two followed a merge that had changed the primary key. The third followed another merge, and is not traced.

`Export` lets a table's files come later only if the tree has nothing but rows. All other files are in the seed's head, which a branch waits for. The old table that is kept for the revert of a new key also has claims, so it lands there, though the mirror never takes it. By reading, so does a table whose dropped values are still being purged.
On one replica with 116 MB of rows, the head had all of that after a change of key, and under 2 MB after the standard change.

A second lender sends its own head before any table, so it sends that old table again and is of no help. In two such copies production sent 1.5 and 1.7 times the seed.

No row was wrong. The fix is to export only the trees of the current tables. Backups and restores share that code, and it was too late in the release to change it, so this is a [known issue](../docs/known-issues.md#slow-or-refused-work).
