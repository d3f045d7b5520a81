# A backfill changes rows twice after a merge moves them

**What happened.** While `backfill "UPDATE t SET n = n + 1"` ran, a merge added 100 to a part of the key. The rows that moved past the backfill's place were changed again, and it reported success. No release had it.

**Cause.** The place was tied to the key's columns and types, not to their values, and a running backfill never looked again.

**Fix.** It is also tied to the merges that rewrote the key. Each batch reads the schema's version after its write, and under a newer one rolls back and asks for a new plan.

**Test.** `BackfillTest.itOutlivesAMergeUnlessThatMovesItsRows`.
