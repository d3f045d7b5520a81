# A prepared star sorted by a column that it did not show

**Found by** independent model-run testing of b66318f8.

**How it showed.** After a merge added a column, a prepared `SELECT *, net + tax ... ORDER BY 4 LIMIT 1` gave another row, and a `UNION` of two stars gave duplicates.

**Cause.** The statement is planned again from its text, with the wider star, and `Reshaper` only cut the result down to the described columns.

**Fix.** A plan notes in `Positions` each column that it picks without a name: by an ordinal, a list of aliases, `DISTINCT`, or the pairing of a `UNION`. If the result's columns have moved and the new plan picks others, the client gets the `0A000` that PostgreSQL gives. If they have not moved, it gets what a new statement would, as in PostgreSQL.

**Cost.** Some statements whose answer was right are refused too, such as a `UNION` of one table's star with itself.

**Test.** `PreparedAcrossMergesTest.aColumnThatIsNotShownDecidesNoRowAndNoOrder`. The `UNION` of stars in `eachResultColumnKeepsItsValue` became a `UNION ALL`, since the former is now refused.

**What else was considered.** Refusing every star beside an ordinal or `DISTINCT` is simpler, but would break `SELECT * ... ORDER BY 1` and `SELECT DISTINCT *` of one table, which are right, for clients that do not prepare again.
