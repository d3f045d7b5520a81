# A WITH query ran again at each mention

**Found by** independent model-run testing of 03e44ccd.

**How it showed.** A debit and its credit, both taken from `WITH t AS (SELECT gen_random_uuid() AS id)`, were stored under two ids.

**Cause.** Each mention opened the query's plan again.

**Fix.** The same as for [with-query-named-twice-loses-values](with-query-named-twice-loses-values.md). One mention is not enough to stream: inside a correlated subquery it runs for each outer row, and a volatile query must still give one value.

**Test.** `StatementsMatchPostgresTest`, whose script `subqueries.sql` must print what PostgreSQL prints.
