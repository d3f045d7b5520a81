# A UNION rounded a typed parameter

**Found by** independent model-run testing of 03e44ccd.

**How it showed.** `INSERT INTO prices SELECT 1, 0 UNION ALL SELECT 2, $1` with a `numeric` 19.99 stored 20. `generate_series($1, $2)` with two `bigint`s gave `22003`.

**Cause.** Every parameter counted as untyped, also one that the client had declared. So it was assigned to the other part's type, and left out of the common type. The target columns of an `INSERT` were hinted into the first part too, so a literal there lost its zone.

**Fix.** A parameter is untyped only while it has no type. `Unions` plans all parts first, with NULL in place of each untyped output, and then gives those the type of the parts that have one. The `INSERT`'s types apply only where no part has any. Parentheses around a part no longer make its literals text.

**Test.** `StatementsMatchPostgresTest.randomUnionsAndWithQueriesOfTypedParametersGiveTheSameRows`: 500 seeded statements through JDBC, against PostgreSQL.

**What else was tried.** Planning the second part first, to hint its types into the first, fails for `SELECT $1, 5 UNION SELECT 3, $2`, where each needs the other.
