# A computed column failed for rows that were left out

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** A view's `cents / quantity` gave `22012` for a row that a join then dropped.

**Cause.** A subquery's columns were computed in its scan.

**Fix.** `LateColumns` moves a column that can fail above the joins and filters that do not read it. Its parts that cannot fail stay on the shard.

**Test.** `evaluation.sql`.

**Cost.** Under a join, such a column is computed on the gateway, from operands that may be longer than it is.

**Not done.** A select list can still fail on a row past `ORDER BY ... LIMIT`, as `sql.md` says.
