# A query of its transaction's writes failed at a merge

**Found by** independent model-run testing: 2 of 2,980 generated joins, run in writing transactions while other tables were merged, gave `40001`.

**Cause.** That of [the cursor's bug](cursor-over-a-written-table-fails-at-a-merge.md), whose fix covered only cursors. A swap can as well fall between two rows of a plain query.

**Fix.** Any query that may read a written table again computes all its rows before it sends one, so it can be planned again. A single scan still streams.

**Test.** `JoinsTest.aQueryOfItsTransactionsWritesOutlivesAMerge`.
