# An ungrouped column read as NULL in a subquery, and a literal in an array took the wrong type

**Found by:** Independent model-run testing of 9256e403.

**How it showed.** `SELECT g % 2, (SELECT ... WHERE id > g % 2) ... GROUP BY 1` gave counts of 0, where PostgreSQL gives `42803`. `at = ANY(ARRAY['2024-03-10 00:30', date '...'])` read the literal as a timestamp, and not as a date.

**Cause.** To the check of grouped columns, a subquery is one opaque value. And an array was written out as separate comparisons before its elements had a type.

**Fix.** `Grouping` notes which of the query's columns each such value mentions, and requires them to be grouped. That goes for the gateway's own functions and for `IN (subquery)` too.
`Typing.elements` gives an array's elements their common type first.

**Test.** The last statements of `subqueries.sql`, which is compared with PostgreSQL.

**Along the way.** Binding the compared value once, and not for each element, hid its repeats from the bound on an expression's size. `BinderTest` caught that.
