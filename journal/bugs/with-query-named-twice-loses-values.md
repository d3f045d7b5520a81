# A WITH query that was named twice lost values

**Found by** independent model-run testing of 03e44ccd.

**How it showed.** A query that read `c` and also `(SELECT max(month) FROM c)` gave NULL in 2 of 6 rows, and an `INSERT` stored them so.

**Cause.** All mentions shared one plan, and so one set of registers. The subquery ran that plan to its end while the outer scan stood in its middle.

**Fix.** A `WITH` query runs once (`CommonQuery`), and its mentions read the same rows (`SharedRows`). Rows are computed as the foremost reader asks for them; past 32 MB the rest go to a file. A query with one mention that runs once still streams. One that reads an outer row starts again for each, and makes the subqueries that name it correlated: before, they kept the first outer row's value.

**Test.** `StatementsMatchPostgresTest`, whose script `subqueries.sql` must print what PostgreSQL prints. It has a query that outgrows memory, and one that would fail if it were computed further than it is read.
