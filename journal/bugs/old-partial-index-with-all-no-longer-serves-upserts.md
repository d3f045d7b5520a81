# A partial index of 0.2.0 served no upsert

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** After the upgrade, `ON CONFLICT ... WHERE state <> ALL (...)` gave 42P10.

**Cause.** 0.2.0 stored one comparison for each value. The same text is now bound as `NOT IN`, and conditions were matched by their form.

**Fix.** `NOT IN` implies each of those comparisons, for upserts and for queries.

**Test.** `SessionsAcrossSwapsTest.anIndexOfSeveralComparisonsServesAnUpsertWithAList`.
