# A wide cascade into a table with a second key ran out of memory

**Found by:** Independent model-run testing of the fix for [a cascade's memory](cascade-through-a-referenced-table-runs-out-of-memory.md).

**How it showed.** Deleting an account gave `53200` if it cascaded to 120,000 invoices that have a second key to the accounts.

**Cause.** The second key's check stood at the head of the queue, and must not see a table that is half deleted. So the cascade was never set aside.

**Fix.** Duties on a half-deleted table step out of the queue, and go back to its head, in their order, when the cascade ends. Only the other tables must then be indifferent to order.

**Test.** `evaluation.sql` compares the results with PostgreSQL's. Only the script shows the memory.
