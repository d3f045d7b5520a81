# A `WITH` query skipped the row that failed

**Found by:** Independent model-run testing of 9256e403.

**How it showed.** A total was stored without the one row whose cast failed, if the query was first named in a subquery that no row needed.

**Cause.** That subquery's error is kept for later, and the shared rows went on from the row after the bad one. It came with running a `WITH` query once.

**Fix.** `SharedRows` keeps the failure, and each reader meets it at the same row.

**Test.** `subqueries.sql` in `StatementsMatchPostgresTest`.
