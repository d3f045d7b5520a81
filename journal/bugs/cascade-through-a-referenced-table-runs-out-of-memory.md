# A cascade through a referenced table ran out of memory

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** Deleting one parent gave `53200` if it cascaded to 120,000 rows of a table that twelve others reference.

**Cause.** A search for children ran to its end before the next duty, and each deleted child queued one for each key.

**Fix.** A cascade that deletes is set aside at 65,536 queued duties, and goes on when they are done. That changes the order, so it is done only where the schema shows that the order cannot matter. Other cascades can still get `53200`. The first version [did it too freely](wide-cascade-runs-actions-out-of-order.md).

**Test.** `evaluation.sql` compares such a cascade's results with PostgreSQL's. Only the script shows the memory.
