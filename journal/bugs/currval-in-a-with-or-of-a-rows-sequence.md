# `currval` in `RETURNING` still showed the last row's value

**Found by:** The project's own records.

**How it showed.** After `SET n = nextval('s')`, it did so in a subquery's `WITH`, for a sequence whose name came from the row, and beside a `setval` of the new row.

**Cause.** [The earlier fix](currval-in-a-correlated-subquery-of-returning.md) made each such call early. It had to find the call, and to know its sequence before the write.

**Fix.** Each row carries a mark of what the session had drawn after its `SET`, and `currval` and `lastval` go by that mark wherever they stand (`DrawMarks`). That replaces the search for calls. A subquery also takes the effects of a `WITH` query that it names twice.

**Cost.** A small array for each row of such an update.

**Test.** `evaluation.sql`, and the script.
