# A backfill made row by row was merged without its values

Found by independent model-run testing of 03e44ccd. A branch added `cents`, filled it with one `UPDATE` for each key, as an ORM does, and dropped `dollars`. The request passed, and production got zeros.

**Cause.** Gateways noted only updates that fix no primary key, so that a test's write would not be taken for a backfill.

**Fix.** They note every update on a branch, and upserts too, with a mark for those by key. Such an update of an added or retyped column refuses the request if the merge also drops a table, or drops or rewrites another column.
That may be in any table, since a migration can move a column between two. Where nothing is destroyed, the write still passes.

**Cost.** A lone update by key on a branch runs as a transaction, with a request to note it before the commit. Production is not affected. A test's write beside a dropped column needs `branch reset` or `--without-rows`.

**A sibling.** A migration that moves values to another table with `INSERT ... SELECT`, and drops their source, passed in the same way. Gateways note the tables that such a statement reads, and the request is refused if the merge destroys values of one.

**What stays.** Rows that a program reads and then inserts one by one cannot be told from a test's. They are only counted as staying behind.

**Tests.** `MergeRequestTest`: `aFillRowByRowIsRefusedWhetherOrNotTheMergeDestroysItsSource`, `rowsCopiedToAnotherTableAreRefusedOnceTheMergeDestroysTheirSource`.

Since 0.5.0 any row written before the request needs `--without-rows`, so a test's write no longer passes by itself. The script expected that it did until a run of all scripts showed it, and now expects the refusal.
