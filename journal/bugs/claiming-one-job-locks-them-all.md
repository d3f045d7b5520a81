# Claiming one job locked them all

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** `WHERE pg_try_advisory_lock(id) ORDER BY id LIMIT 1` gave one row and kept a lock on every one.

**Cause.** The condition was tested below the sort, which reads all rows.

**Fix.** Under a `LIMIT`, an order by plain columns comes before the conditions that have an effect for each row. A join no longer reads ahead through such a condition.

**Test.** `evaluation.sql`.

**Not done.** An order by an expression, grouping and `FOR UPDATE` still test every row, as `sql.md` says.
