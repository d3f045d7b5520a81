# `currval` in a correlated subquery of `RETURNING` showed another row's value

**Found by:** Independent model-run testing of a21dfec2.

**How it showed.** In `UPDATE t SET n = nextval('s') RETURNING (SELECT currval('s') - t.n)`, the subquery did not see the value that its own row had drawn.

**Cause.** [An earlier fix](returning-shows-the-last-rows-currval.md) reads `currval` right after its row's new values, but left out a subquery that also reads the new row.

**Fix.** It is read early there too.

**Tests.** `evaluation.sql`, and the script.
