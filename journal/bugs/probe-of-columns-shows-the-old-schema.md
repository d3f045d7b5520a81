# A query that needs no row showed the columns from before a merge

**Found by:** Independent model-run testing of 9256e403.

**How it showed.** After `merge apply`, `SELECT * FROM (SELECT * FROM t) s WHERE 1 = 0` on an idle gateway gave the old columns. Tools ask so for a query's shape.

**Cause.** A gateway learns of a new schema from a shard, and this plan asked none.

**Fix.** A query that names a table, and has asked no shard by its first row, asks one for the schema (`Execution.requireSchema`). That covers `EXPLAIN` and unneeded subqueries too.

**Test.** The script, which `./check` runs. A first test through JDBC passed without the fix, and was dropped.
