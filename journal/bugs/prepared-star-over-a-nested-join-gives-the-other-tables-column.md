# A prepared star took another table's column, and lost a new table's

**Found by:** Independent model-run testing of 00c1ba66.

**How it showed.** A merge dropped `invoices.status` and added `customers.status`. A star over a subquery that joined them then gave the customer's. A `RETURNING *` that was prepared in its table's own transaction gave 0A000 ever after.

**Cause.** A dropped column's successor was looked for by the first two steps of its path. They end at a subquery, and a new table's `RETURNING` had other steps.

**Fix.** The whole path to the table is compared, and a new table has the same as a stored one.

**Test.** `PreparedAcrossMergesTest.aDroppedColumnGivesWayToNoNamesakeFromAnotherTableOfItsSubquery`. The second case has the script `returning-star-prepared-with-its-new-table-fails-for-ever.py`.
