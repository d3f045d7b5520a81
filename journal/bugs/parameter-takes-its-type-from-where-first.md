# A parameter took its type from `WHERE` first

**Found by:** Independent model-run testing of 9256e403.

**How it showed.** `SELECT $1::timestamptz ... WHERE due <= $1` gave and stored midnight, since `due` is a date.

**Cause.** A parameter is typed by the first mention that is bound, and the planner bound `WHERE` and `GROUP BY` before the select list, `ORDER BY` before `HAVING`, `SET` before `RETURNING`, and that before `ON CONFLICT`. PostgreSQL goes the other way in each.

**Fix.** The clauses are bound in PostgreSQL's order, and a bare parameter of the select list last. If `INSERT ... SELECT` would store that as another kind of type than it has by then, it gets `42P08`.

**Test.** "A parameter takes its type from the clause that PostgreSQL reads first" in `conversations.txt`, and `StatementsMatchPostgresTest.aParameterIsNotCutToTheFirstOfTwoColumns`.
