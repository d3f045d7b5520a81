# Parentheses changed values and limits

**Found by** independent model-run testing of 3419548c.

**How it showed.** `(SELECT ... LIMIT 2) ORDER BY` limited before it sorted. `INSERT ... (VALUES ...)` gave its columns a common type first, which rounded a number. And `to_regclass('pg_tables')` was NULL.

**Cause.** The parser took a query in parentheses as a subquery, where PostgreSQL adds the outer clauses to it. `to_regclass` knew only the catalogs that have a fixed OID.

**Fix.** `QueryParser` joins the clauses, and refuses one that is given twice with `42601`, as PostgreSQL does. `FOR UPDATE` after a `UNION`, which locked only its first part, gets PostgreSQL's `0A000`. `to_regclass` knows every system table.

**Test.** "Parentheses around a query change nothing" and "The views of the system exist" in `conversations.txt`.

**Left.** Those system tables have no OID, so comparing that result with one gives `42P01`.
