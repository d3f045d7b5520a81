# A merge left every branch's copy reading the store at each write

**Found by** an independent, model-run load test of 0.5.0. With 25 branches that each rewrite one table, a shard's feed took 4,500 writes a second before a merge of that table, and 600 to 730 after it.
That is below the customer's peak. Every branch stayed `live`, with no `problem`, and only a rebuild mended it.

**Cause.** A swap gives each copy a new definition over production's new rows ([re-pointing](../branches-across-merges.md)). The store marked every tree whose definition had changed, and for a marked tree it read the row
that a write replaces, where it otherwise translates the source's old row again. The mark dates from the store's first commit, which was written for a design that lost: an old table that keeps its dropped values.
No caller ever used that. Re-pointing refuses a tree that reads a lost column, a revert keeps dropped values in the new table, and the indexes under the same trees have always trusted the definition.
The table that production keeps for the revert of a rewrite had the mark too, so each of production's writes paid one read.

**Options.**

| option | verdict |
| --- | --- |
| Prove in the store that the two definitions agree, by substitution | It would repeat what the callers have just decided, and each simplification that it missed would leave the feed slow again, silently |
| Scan each copy after the swap, and clear the mark if the digests agree | 25 scans of the table for each merge, and the feed is slow until they end |
| Take the caller's word, which `Batch.reshape` already demanded | Chosen |

**Fix.** A new definition sets no mark. Two cases are left in which translating again is not enough:

- The limit on a row's growth counts from the source's row, so one definition can store a row that the other refuses. A follower now goes by the stored misfit, which it read anyway, and reads the row if the old one no longer translates.
  For some minutes it read only past a limit, which spared a test of drafts. A tester's row with the time 24:00 then showed that a way back can also fail on a stored row.
- 0.2.0 undid a few conversions [by a guess](../reversible-conversions.md). A replica that replays such a merge marks that copy with `Batch.doubt`.

A copy that an earlier release marked keeps its mark, since nothing tells it from a guess.

**Measured** on one shard and one replica, with a million rows, 25 branches that each add a generated column, and 2,000 writes a second for 12 s. One run each, on 13 cores that other work shared. Two branches passed `branch verify` in both.

| | 0.5.0 | now |
| --- | --- | --- |
| the branch shard's loop before the merge, µs a write | 109 | 119 |
| after it | 945 | 113 |
| its whole node after it | 1,161 | 292 |
| the worst lag after it, s | 15.0 | 0.1 |

**Tests.** `RedefinedRowsTest` counts the bytes that writes read, and fails without the fix. To check the callers' word, a trial build compared the translated row with the stored one at every write. They never differed in
`RandomBranchesTest`, `ValuesSurviveTest`, `RevertTest`, `RandomRevertsTest`, the story simulation or the unit tests of `branching`.
