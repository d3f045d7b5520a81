# A random value was drawn once for many

**Found by** independent model-run testing of 03e44ccd.

**How it showed.** `WHERE random() < 0.5` over a `WITH` query kept all rows or none. Two `gen_random_uuid()` in a `SELECT DISTINCT` came out equal. `floor(random() * 2)::int <> ALL (ARRAY[0, 1])` held for a quarter of the rows.

**Cause.** The planner took expressions for pure in three ways. It hung a condition without columns before the first item of `FROM`. It folded equal grouping keys and aggregates. And it wrote `ALL` out as one comparison for each element.

**Fix.** `Slots.isVolatile` is the one test. A volatile condition is tested on the whole row, volatile aggregates are not folded, and such a `DISTINCT` is done on the gateway. `<> ALL` is `NOT IN`, which computes its value once. The other forms that repeat their value (other operators with `ANY` or `ALL`, and ordering rows) refuse a volatile one with `0A000`, as `CASE` did already. An `ORDER BY` key that repeats an output is matched by its text, so it still means that output.

**Test.** `StatementsMatchPostgresTest`, whose script `subqueries.sql` must print what PostgreSQL prints, and `formsThatAreNotOfferedAreRefused`.
