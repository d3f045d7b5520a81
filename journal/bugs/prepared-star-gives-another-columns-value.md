# A prepared query returned one column's value for another

**Found by** independent model-run testing of 03e44ccd.

**How it showed.** After a merge that only added a column, `SELECT *, coalesce(tax, 0), coalesce(fee, 0)` gave the first `coalesce` twice. After `RENAME price TO old_price; ADD price`, `SELECT *` gave the new, empty column.

**Cause.** A described column was matched to the new plan by position and name, then by the first equal name, and only last by its origin. An added column shifts the expressions by one, and many expressions share a name.

**Fix.** Each result column carries its place in the statement's text: the item of the select list, the items that each `*` expands on the way down, and the id of the table's column. That is the same on every schema, and is matched first. A column that is gone gives way only to a new one of its name under the same `*`, as when a table is dropped and made again. A client that never asks for a description is held to the columns of its first result.

**Test.** `PreparedAcrossMergesTest.eachResultColumnKeepsItsValue`, with subqueries, a union and `RETURNING`.

**What else was tried.** Matching by origin first would have mended only the rename. Expressions have no origin, and a union drops it.
