# A cursor with a subquery failed at a merge after a write

**Found by** independent model-run testing of the fixes to cursors. 3419548c has it too.

**How it showed.** A transaction wrote one table, and opened a cursor with a subquery for each row on another. After a merge added a column to that one, the next fetch gave `40001`.

**Cause.** Each subquery ran inside the transaction, which a swap moves to the new schema.

**Fix.** Once a query has its first row, its reads of a table that the transaction has not written go past the transaction, at the query's instant.

**Test.** The script, which `./check` runs.

**Left.** [A table that it has written](cursor-over-a-written-table-fails-at-a-merge.md).
