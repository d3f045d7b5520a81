# A guard did not guard a key in `EXISTS` or a join

**Found by:** Independent model-run testing of 2971ff5c.

**How it showed.** After [the first fix](guard-on-the-outer-row-does-not-guard-a-key.md), `kind = 'user' AND u.id = ref::int` still gave `22P02` in `EXISTS`, and for a join's second table.

**Cause.** That fix tests the guards of the read itself. A join gave them only to its first written item. `EXISTS` became a join, which computes its keys for every outer row.

**Fix.** Each item whose conditions can fail gets the guards. An `EXISTS` with a guard and a key that can fail stays a subquery, at a round trip for each outer row.

**Test.** `evaluation.sql`.
