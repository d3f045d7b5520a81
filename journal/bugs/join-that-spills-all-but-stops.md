# A join that spilled all but stopped

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** A join that no key serves gave no answer for 200,000 rows in 15 times what 70,000 took.

**Cause.** Each left row searched the spilled rows by halves, and nearly every step read and decoded another block.

**Fix.** Up to 2 MB of keys, evenly spaced, stay in memory. A search reads only the rows between two of them.

**Test.** The joins that spill in `joins.sql` hold the answers. Only the script shows the growth.
