# A condition over EXCEPT keeps a row that should be gone

**Found by** reading the rewriter, and comparing with PostgreSQL.

**How it shows.** `SELECT * FROM (SELECT 1.0 AS n EXCEPT SELECT 1.00) s WHERE n::text = '1.0'` gave a row. `WHERE 6 / g > 2` over `... EXCEPT SELECT 0` divided by zero.

**Cause.** Conditions were moved into both parts of any set operation. One that tells equal values apart then drops the row that should have taken the other away.

**Fix.** They stay above `EXCEPT`. `joins.sql` holds it.
