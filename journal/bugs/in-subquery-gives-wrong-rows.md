# IN with a subquery gave wrong rows

**Found by** independent model-run testing of 03e44ccd.

**How it showed.** Over a `WITH` query, `text NOT IN (SELECT char3_column ...)` let a blocked value through, and a date was in a list that had only its noon. On a table, `id NOT IN ((SELECT ...))` with doubled parentheses deleted nothing when the subquery was empty.

**Cause.** The subquery's values were printed into an array's text and read back as the left side's type. The doubled parentheses were parsed as a list of one scalar subquery, which is NULL without rows.

**Fix.** `Subqueries.quantified` compares with each row in its own type, by the ordinary operator, and computes the left side once. A lone subquery after `IN`, `ANY` or `ALL` gives its rows however many parentheses it has. On a table's column that is `0A000`, like the form with one pair.

**Test.** `StatementsMatchPostgresTest`, whose script `subqueries.sql` must print what PostgreSQL prints, and `formsThatAreNotOfferedAreRefused`.
