# Forms that are not offered answered wrongly

**Found by** independent model-run testing of 03e44ccd.

**How it showed.** Seven statements gave another answer than PostgreSQL's in place of `0A000`. `ARRAY[10] > ARRAY[9]` was false, `SELECT (SELECT sum(l.id)) FROM l` gave three rows, and `row_number()` counted rows before they were grouped.

**Cause.** The gateway has a small engine for the system catalogs, in which arrays are text and windows come before grouping. Any `WITH` query or subquery reached it.

**Fix.** Arrays are refused unless the catalogs are read, and even there take no operator but `=` and `<>`. An aggregate of only outer columns is refused, as are a window beside aggregates or a set-returning function, and such a function beside `DISTINCT ON`. The correlated `WITH` query gives the right rows.

**Test.** `StatementsMatchPostgresTest.formsThatAreNotOfferedAreRefused`, and its script `subqueries.sql`.
